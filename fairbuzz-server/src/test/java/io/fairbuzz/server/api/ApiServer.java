package io.fairbuzz.server.api;

import io.fairbuzz.core.host.FencingToken;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.server.api.http.NodeHealth;
import io.fairbuzz.server.auth.ApiKey;
import io.fairbuzz.server.auth.ClientSecurity;
import io.fairbuzz.server.auth.KeyFile;
import io.fairbuzz.server.auth.Scope;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.fairbuzz.server.memory.MemoryLimits;
import io.fairbuzz.server.shard.ShardClient;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** The host API on a loopback port, over scripted shards. {@link #call} checks each exchange against the OpenAPI document. */
class ApiServer implements ShardClient, AutoCloseable {
    static final String ROOM_ID = "r1-0123456789abcdef";
    static final String ROOM_PATH = "/v1/rooms/" + ROOM_ID;
    static final MemoryLimits LIMITS =
            new MemoryLimits(4 << 20, 8 << 20, 16 << 20, 16 << 20, 8 << 20, 32 << 20, Long.MAX_VALUE);

    /** Each scope but {@code PUBLIC} has a key of that ID, and "a-host" and "a-judge" have the namespace "a". */
    final KeyFile keys = Stream.concat(
                    Stream.of(Scope.values()).skip(1).map(scope -> createKey(scope.getPublicName(), scope, null)),
                    Stream.of(createKey("a-host", Scope.HOST, "a"), createKey("a-judge", Scope.JUDGE, "a")))
            .reduce(KeyFile.generate(), KeyFile::addApiKey, (_, last) -> last);

    final ClientSecurity security = createSecurity();
    final FakeCluster cluster = new FakeCluster(3);
    final BlockingQueue<HostRequest> shardRequests = new LinkedBlockingQueue<>();
    volatile Function<HostRequest, CompletableFuture<HostReply>> shard =
            _ -> CompletableFuture.completedFuture(new HostReply.Created(false));
    private boolean admitsEveryWrite;
    volatile boolean ready = true;
    volatile boolean acceptingJoins = true;

    final PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    final HostApi api = new HostApi(
            this,
            createView(),
            cluster,
            cluster.createTransport("n0"),
            security,
            meters,
            new NodeHealth(() -> ready, () -> acceptingJoins, () -> false),
            0,
            null,
            LIMITS);
    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final InetSocketAddress address = (InetSocketAddress) new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.SO_SNDBUF, 64 * 1024)
            .childHandler(new ChannelInitializer<Channel>() {
                @Override
                protected void initChannel(Channel channel) {
                    api.configurePipeline(channel.pipeline().addLast(new HttpServerCodec()));
                }
            })
            .bind("127.0.0.1", 0)
            .syncUninterruptibly()
            .channel()
            .localAddress();

    static String getSecret(String keyId) {
        return keyId + "=" + "s".repeat(32);
    }

    private static ApiKey createKey(String keyId, Scope scope, String namespace) {
        return new ApiKey(keyId, getSecret(keyId), List.of(scope), namespace);
    }

    ClientSecurity createSecurity() {
        return ClientSecurity.fromKeys(keys);
    }

    /** Makes the fence admit every write, so that {@link #shard} and {@link #shardRequests} see only the commands. */
    ApiServer admitEveryWrite() {
        admitsEveryWrite = true;
        return this;
    }

    void setReply(HostReply reply) {
        shard = _ -> CompletableFuture.completedFuture(reply);
    }

    HttpResponse<String> call(String method, String target, String body) throws Exception {
        HttpResponse<String> response = callWithKey(keys.apiKeys().getFirst(), method, target, body);
        OpenApiDocument.assertExchange(
                method,
                response.uri().getRawPath(),
                body,
                response.statusCode(),
                response.headers().firstValue("content-type").orElse(""),
                response.body());
        return response;
    }

    HttpResponse<String> callWithKey(String apiKey, String method, String target, String body) throws Exception {
        return client.send(
                HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + address.getPort() + target))
                        .header("Authorization", "Bearer " + apiKey)
                        .method(method, HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    Socket openSocket() throws IOException {
        Socket socket = new Socket(address.getAddress(), address.getPort());
        socket.setSoTimeout(20_000);
        return socket;
    }

    @Override
    public CompletableFuture<HostReply> sendRequest(int shardId, HostRequest request) {
        if (admitsEveryWrite && request instanceof HostRequest.GetFencingToken) {
            return CompletableFuture.completedFuture(new HostReply.FencingTokenIssued(new FencingToken(1, 0)));
        }
        HostRequest command = admitsEveryWrite ? request.unwrapCommand() : request;
        shardRequests.add(command);
        return shard.apply(command);
    }

    @Override
    public CompletableFuture<HostReply> readLocalRuling(int shardId, HostRequest.GetRuling request) {
        return shard.apply(request);
    }

    @Override
    public CompletableFuture<Boolean> hasLocalJoinCode(int shardId, String code) {
        return CompletableFuture.completedFuture(false);
    }

    @Override
    public void close() {
        client.close();
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        api.close();
    }

    ClusterView createView() {
        return cluster.getView();
    }
}
