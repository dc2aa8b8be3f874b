# The image for deploy/helm/fairbuzz. See docs/kubernetes.md.
FROM eclipse-temurin:25-jdk-noble AS base
# The Maven wrapper needs both; the chart's preStop hook needs curl.
RUN apt-get update && apt-get install -y --no-install-recommends curl unzip && rm -rf /var/lib/apt/lists/*

FROM base AS build
WORKDIR /source
COPY . .
RUN ./mvnw --batch-mode --quiet -Dquick -Prelease package
RUN mkdir /opt/fairbuzz && tar -xzf fairbuzz-cli/target/fairbuzz-*.tar.gz -C /opt/fairbuzz --strip-components 1 --no-same-owner

FROM base
COPY --from=build /opt/fairbuzz /opt/fairbuzz
ENV PATH=/opt/fairbuzz/bin:$PATH
RUN fairbuzz archive-classes
# A new Docker volume takes the owner of its mount point.
RUN install -d -o 10001 -g 10001 /var/lib/fairbuzz
# Numeric, so that Kubernetes can verify runAsNonRoot.
USER 10001:10001
EXPOSE 7400 7401
ENTRYPOINT ["fairbuzz"]
CMD ["node", "--config", "/etc/fairbuzz/fairbuzz.properties", "--data-dir", "/var/lib/fairbuzz"]
