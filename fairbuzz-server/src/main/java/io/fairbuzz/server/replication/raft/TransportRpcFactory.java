package io.fairbuzz.server.replication.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.protobuf.Message;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Replaces the library's Bolt transport. Loaded through {@code META-INF/services}. */
@SPI(priority = 1)
public final class TransportRpcFactory implements RaftRpcFactory {
    /** {@link RaftRpc} lists the message classes itself. */
    @Override
    public void registerProtobufSerializer(String className, Object... arguments) {}

    @Override
    public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
        return new Client();
    }

    @Override
    public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
        throw new UnsupportedOperationException("RaftRequestHandler serves Raft requests");
    }

    /** Always claims to be connected, because the library would otherwise connect while it holds a node's lock. */
    private static final class Client implements RpcClient {
        private @Nullable RaftRequestSender sender;

        @Override
        public boolean init(RpcOptions options) {
            sender = ((RaftNodeOptions) options).getRequestSender();
            return true;
        }

        @Override
        public void invokeAsync(
                Endpoint endpoint, Object request, InvokeContext context, InvokeCallback callback, long timeoutMillis) {
            Objects.requireNonNull(sender).sendRequest(endpoint.getIp(), (Message) request, timeoutMillis, callback);
        }

        @Override
        public Object invokeSync(Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis) {
            throw new UnsupportedOperationException("Raft requests must not block");
        }

        @Override
        public boolean checkConnection(Endpoint endpoint) {
            return true;
        }

        @Override
        public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
            return true;
        }

        @Override
        public void closeConnection(Endpoint endpoint) {}

        @Override
        public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {}

        @Override
        public void shutdown() {}
    }
}
