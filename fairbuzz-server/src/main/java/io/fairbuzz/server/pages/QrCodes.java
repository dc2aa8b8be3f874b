package io.fairbuzz.server.pages;

import com.google.zxing.BarcodeFormat;
import com.google.zxing.EncodeHintType;
import com.google.zxing.WriterException;
import com.google.zxing.common.BitMatrix;
import com.google.zxing.qrcode.QRCodeWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/** Encodes the host page's join links as QR codes. */
public final class QrCodes {
    private static final int MAX_TEXT_BYTES = 1024;

    private QrCodes() {}

    /**
     * Returns the module rows from top to bottom, quiet zone included; {@code '1'} is a dark module.
     *
     * @throws IllegalArgumentException if {@code text} is empty or exceeds 1,024 bytes of UTF-8
     */
    public static List<String> encodeRows(String text) {
        int byteCount = text.getBytes(StandardCharsets.UTF_8).length;
        if (byteCount == 0 || byteCount > MAX_TEXT_BYTES) {
            throw new IllegalArgumentException(
                    "text must be 1 to " + MAX_TEXT_BYTES + " bytes of UTF-8, but has " + byteCount);
        }
        try {
            BitMatrix modules = new QRCodeWriter()
                    .encode(text, BarcodeFormat.QR_CODE, 0, 0, Map.of(EncodeHintType.CHARACTER_SET, "UTF-8"));
            return modules.toString("1", "0").lines().toList();
        } catch (WriterException e) {
            throw new IllegalStateException("text of " + byteCount + " bytes exceeds the QR code capacity", e);
        }
    }
}
