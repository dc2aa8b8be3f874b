package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * An RFC 9457 problem document.
 *
 * @param code a stable identifier for programs
 * @param detail names the field and the limit
 * @param resumeCursor for a feed cursor that is newer than a restored backup, the cursor that the events since the restore follow
 */
public record Problem(
        String type,
        String title,
        int status,
        String code,
        String detail,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String resumeCursor) {
    public Problem(String type, String title, int status, String code, String detail) {
        this(type, title, status, code, detail, null);
    }
}
