package io.fairbuzz.protocol.media;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.UUID;
import java.util.regex.Pattern;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * {@link Media} that is encrypted in the format of docs/protocol.md. Publish {@code bytes} under the random
 * {@code fileName}, and keep {@code key} secret until the prompt.
 */
@SuppressWarnings("ArrayRecordComponent") // The array is large and has one owner.
public record SealedMedia(String fileName, byte[] bytes, String key) {
    private static final byte[] MAGIC = "FBSM".getBytes(US_ASCII);
    private static final byte VERSION = 1;
    private static final int NONCE_OFFSET = MAGIC.length + 1;
    private static final int NONCE_BYTES = 12;
    private static final int HEADER_BYTES = NONCE_OFFSET + NONCE_BYTES;
    private static final int TAG_BYTES = 16;
    private static final int KEY_BYTES = 32;
    private static final int MIN_FILE_BYTES = 64 * 1024;
    private static final Pattern KEY_FORMAT = Pattern.compile("[A-Za-z0-9+/]{43}=");
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Encrypts {@code media} with a new key. The size is padded to a power of two, because an exact size identifies a known file. */
    public static SealedMedia sealMedia(Media media) {
        byte[] contentType = media.contentType().getBytes(US_ASCII);
        int unpaddedBytes = HEADER_BYTES + 1 + contentType.length + Integer.BYTES + media.content().length + TAG_BYTES;
        byte[] bytes = new byte[Math.max(MIN_FILE_BYTES, 2 * Integer.highestOneBit(unpaddedBytes - 1))];
        ByteBuffer.wrap(bytes)
                .put(MAGIC)
                .put(VERSION)
                .put(generateBytes(NONCE_BYTES))
                .put((byte) contentType.length)
                .put(contentType)
                .putInt(media.content().length)
                .put(media.content());
        String key = Base64.getEncoder().encodeToString(generateBytes(KEY_BYTES));
        byte[] ciphertext = runCipher(Cipher.ENCRYPT_MODE, key, bytes, bytes.length - TAG_BYTES);
        System.arraycopy(ciphertext, 0, bytes, HEADER_BYTES, ciphertext.length);
        return new SealedMedia(UUID.randomUUID() + ".bin", bytes, key);
    }

    /**
     * Decrypts a downloaded file with the {@code sealed_media.key} of a prompt.
     *
     * @throws IllegalArgumentException if {@code bytes} is not an intact sealed file, or {@code key} is not its key
     */
    public static Media unsealMedia(byte[] bytes, String key) {
        if (bytes.length < MIN_FILE_BYTES || !Arrays.equals(Arrays.copyOf(bytes, MAGIC.length), MAGIC)) {
            throw new IllegalArgumentException("the file of " + bytes.length + " bytes is not sealed media");
        }
        if (bytes[MAGIC.length] != VERSION) {
            throw new IllegalArgumentException("the sealed file has format version "
                    + Byte.toUnsignedInt(bytes[MAGIC.length]) + ", but this release reads version " + VERSION);
        }
        if (!KEY_FORMAT.matcher(key).matches()) {
            throw new IllegalArgumentException("key must be " + KEY_BYTES + " bytes in Base64");
        }
        byte[] plaintext = runCipher(Cipher.DECRYPT_MODE, key, bytes, bytes.length);
        int typeLength = Byte.toUnsignedInt(plaintext[0]);
        int contentOffset = 1 + typeLength + Integer.BYTES;
        int contentLength = ByteBuffer.wrap(plaintext).getInt(1 + typeLength);
        if (contentLength < 0 || contentLength > plaintext.length - contentOffset) {
            throw new IllegalArgumentException(
                    "the content length " + Integer.toUnsignedLong(contentLength) + " exceeds the sealed file");
        }
        return new Media(
                new String(plaintext, 1, typeLength, US_ASCII),
                Arrays.copyOfRange(plaintext, contentOffset, contentOffset + contentLength));
    }

    /** Omits {@code key}, so that a log cannot reveal the content. */
    @Override
    public String toString() {
        return "SealedMedia[fileName=" + fileName + "]";
    }

    /** Transforms {@code file} from its header to {@code endOffset}. */
    private static byte[] runCipher(int mode, String key, byte[] file, int endOffset) {
        try {
            Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
            cipher.init(
                    mode,
                    new SecretKeySpec(Base64.getDecoder().decode(key), "AES"),
                    new GCMParameterSpec(TAG_BYTES * Byte.SIZE, file, NONCE_OFFSET, NONCE_BYTES));
            cipher.updateAAD(file, 0, HEADER_BYTES);
            return cipher.doFinal(file, HEADER_BYTES, endOffset - HEADER_BYTES);
        } catch (AEADBadTagException e) {
            throw new IllegalArgumentException("key does not match the sealed file, or the file is corrupt", e);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this platform lacks AES-256-GCM", e);
        }
    }

    private static byte[] generateBytes(int count) {
        byte[] bytes = new byte[count];
        RANDOM.nextBytes(bytes);
        return bytes;
    }
}
