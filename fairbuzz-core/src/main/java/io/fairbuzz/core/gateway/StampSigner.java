package io.fairbuzz.core.gateway;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Issues and verifies prompt stamps: the issuing gateway's ID and a MAC over it, the room and the question. Not thread-safe. */
public final class StampSigner {
    private static final String ALGORITHM = "HmacSHA256";
    private static final int MAC_LENGTH = 13;
    private static final Pattern FORMAT = Pattern.compile("[A-Za-z0-9_-]{28}");

    private final List<Mac> macs;

    /** The first of {@code keys} signs, and all of them verify. */
    public StampSigner(List<byte[]> keys) {
        macs = keys.stream().map(StampSigner::createMac).toList();
    }

    String createStamp(long gatewayId, String roomId, int question) {
        return new String(computeStamp(macs.getFirst(), gatewayId, roomId, question), StandardCharsets.US_ASCII);
    }

    boolean verifyStamp(String stamp, String roomId, int question) {
        if (!FORMAT.matcher(stamp).matches()) {
            return false;
        }
        byte[] actual = stamp.getBytes(StandardCharsets.US_ASCII);
        long gatewayId = ByteBuffer.wrap(Base64.getUrlDecoder().decode(actual)).getLong();
        return macs.stream()
                .anyMatch(mac -> MessageDigest.isEqual(actual, computeStamp(mac, gatewayId, roomId, question)));
    }

    private static byte[] computeStamp(Mac mac, long gatewayId, String roomId, int question) {
        byte[] signature =
                mac.doFinal(("stamp:" + gatewayId + ":" + roomId + ":" + question).getBytes(StandardCharsets.UTF_8));
        return Base64.getUrlEncoder()
                .encode(ByteBuffer.allocate(Long.BYTES + MAC_LENGTH)
                        .putLong(gatewayId)
                        .put(signature, 0, MAC_LENGTH)
                        .array());
    }

    private static Mac createMac(byte[] key) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(key, ALGORITHM));
            return mac;
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException(exception);
        }
    }
}
