package io.fairbuzz.server.gateway;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/** TLS contexts for loopback tests. */
@SuppressWarnings("deprecation") // SelfSignedCertificate's replacement is in a module that the product does not need.
final class TestTls {
    private static final SslContext SERVER_CONTEXT;
    private static final SSLContext CLIENT_CONTEXT;

    static {
        try {
            SelfSignedCertificate certificate = new SelfSignedCertificate("localhost", "EC", 256);
            SERVER_CONTEXT = SslContextBuilder.forServer(certificate.key(), certificate.cert())
                    .build();
            certificate.delete();
            CLIENT_CONTEXT = SSLContext.getInstance("TLS");
            CLIENT_CONTEXT.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        } catch (GeneralSecurityException | IOException exception) {
            throw new IllegalStateException(exception);
        }
    }

    private TestTls() {}

    static SslContext getServerContext() {
        return SERVER_CONTEXT;
    }

    static SSLSocket wrapClientSocket(Socket connected) throws IOException {
        return (SSLSocket)
                CLIENT_CONTEXT.getSocketFactory().createSocket(connected, "localhost", connected.getPort(), true);
    }

    static Socket createClientSocket() throws IOException {
        return CLIENT_CONTEXT.getSocketFactory().createSocket();
    }
}
