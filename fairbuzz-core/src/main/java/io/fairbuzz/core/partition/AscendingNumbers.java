package io.fairbuzz.core.partition;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.MalformedDataException;

/** Encodes an array by the differences of its elements, which take one or two bytes each if it is ascending and dense. */
final class AscendingNumbers {
    private AscendingNumbers() {}

    static void writeNumbers(BinaryWriter writer, int[] values) {
        BinaryWriter differences = new BinaryWriter(2 * values.length + 16);
        long previous = 0;
        for (int value : values) {
            differences.writeNumber(value - previous);
            previous = value;
        }
        writer.writeNumber(values.length).writeBytes(differences.toByteArray());
    }

    static int[] readNumbers(BinaryReader reader) {
        int count = reader.readInt();
        byte[] bytes = reader.readBytes();
        if (count < 0 || count > bytes.length) {
            throw new MalformedDataException("count=" + count + " does not fit in " + bytes.length + " bytes");
        }
        BinaryReader differences = new BinaryReader(bytes);
        int[] values = new int[count];
        int value = 0;
        for (int index = 0; index < count; index++) {
            value += differences.readInt();
            values[index] = value;
        }
        return values;
    }
}
