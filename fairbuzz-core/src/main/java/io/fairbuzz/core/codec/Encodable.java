package io.fairbuzz.core.codec;

/** A value with a binary form. Its type has a static {@code read(BinaryReader)} that reverses {@link #write}. */
public interface Encodable extends BinaryWriter.Writable {

    default byte[] encode() {
        return new BinaryWriter().writeValue(this).toByteArray();
    }
}
