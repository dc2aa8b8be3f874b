package io.fairbuzz.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.fairbuzz.protocol.host.HostJson;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Map;

/** Assertions against the packaged docs/openapi.yaml. */
final class OpenApiDocument {
    static final JsonNode ROOT = readDocument();
    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

    private OpenApiDocument() {}

    /** Asserts that the response is documented, and that the document permits a request that the server accepted. */
    static void assertExchange(
            String method, String path, String requestBody, int status, String contentType, String responseBody)
            throws IOException {
        JsonNode operation = ROOT.get("paths")
                .propertyStream()
                .filter(entry -> path.matches(entry.getKey().replaceAll("\\{\\w+}", "[^/]+")))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(MissingNode.getInstance())
                .path(method.toLowerCase(Locale.ROOT));
        JsonNode response =
                status >= 400 ? ROOT.at("/components/responses/Problem") : operation.at("/responses/" + status);
        assertThat(response.isObject())
                .as("%s %s documents status %d", method, path, status)
                .isTrue();
        if (contentType.endsWith("json")) {
            assertContent(response, contentType, responseBody);
        }
        if (status < 400 && !requestBody.isEmpty()) {
            assertContent(operation.get("requestBody"), "application/json", requestBody);
        }
    }

    private static void assertContent(JsonNode description, String contentType, String body) throws IOException {
        ObjectNode schema =
                description.get("content").get(contentType).get("schema").deepCopy();
        schema.set("components", ROOT.get("components"));
        // Clients tolerate unknown fields, but the document must list every top-level field that the server uses.
        schema.put("unevaluatedProperties", false);
        assertThat(SCHEMAS.getSchema(schema).validate(HostJson.MAPPER.readTree(body)))
                .as(body)
                .isEmpty();
    }

    private static JsonNode readDocument() {
        try (InputStream input = OpenApiDocument.class.getResourceAsStream("/web/docs/openapi.yaml")) {
            return new YAMLMapper().readTree(input);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
