package io.fairbuzz.server.pages;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.zxing.BinaryBitmap;
import com.google.zxing.DecodeHintType;
import com.google.zxing.RGBLuminanceSource;
import com.google.zxing.ReaderException;
import com.google.zxing.common.GlobalHistogramBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class QrCodesTest {
    @Test
    void encodesRowsThatDecodeToTheText() throws ReaderException {
        String text = "https://quiz.example/play#token=é" + "x".repeat(300);

        List<String> rows = QrCodes.encodeRows(text);

        int[] pixels = String.join("", rows)
                .chars()
                .map(module -> module == '1' ? 0xFF000000 : 0xFFFFFFFF)
                .toArray();
        BinaryBitmap image = new BinaryBitmap(
                new GlobalHistogramBinarizer(new RGBLuminanceSource(rows.size(), rows.size(), pixels)));
        assertThat(new QRCodeReader()
                        .decode(image, Map.of(DecodeHintType.PURE_BARCODE, true))
                        .getText())
                .isEqualTo(text);
    }

    @Test
    void rejectsEmptyAndOversizedText() {
        assertThat(QrCodes.encodeRows("x".repeat(1024))).isNotEmpty();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> QrCodes.encodeRows(""))
                .withMessageContaining("has 0");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> QrCodes.encodeRows("x".repeat(1025)))
                .withMessageContaining("has 1025");
    }
}
