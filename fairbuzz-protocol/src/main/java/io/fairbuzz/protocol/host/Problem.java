package io.fairbuzz.protocol.host;

/**
 * An RFC 9457 problem document.
 *
 * @param code a stable identifier for programs
 * @param detail names the field and the limit
 */
public record Problem(String type, String title, int status, String code, String detail) {}
