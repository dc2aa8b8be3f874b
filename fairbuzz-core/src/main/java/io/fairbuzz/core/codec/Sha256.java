package io.fairbuzz.core.codec;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** SHA-256 without the checked exception. */
public final class Sha256 {
    /** Never updated. Cloning it takes a fraction of the time of a provider lookup. */
    private static final MessageDigest PROTOTYPE = findAlgorithm();

    private Sha256() {}

    public static MessageDigest createDigest() {
        try {
            return (MessageDigest) PROTOTYPE.clone();
        } catch (CloneNotSupportedException exception) {
            throw new IllegalStateException(exception);
        }
    }

    private static MessageDigest findAlgorithm() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
    }

    public static byte[] hashText(String text) {
        return createDigest().digest(text.getBytes(StandardCharsets.UTF_8));
    }
}
