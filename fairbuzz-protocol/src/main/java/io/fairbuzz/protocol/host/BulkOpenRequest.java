package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/questions}, which opens {@code body} in each of {@code rooms}.
 *
 * @param publish null selects the default
 * @param otherRooms some of the rooms in which other requests open {@code body}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record BulkOpenRequest(
        List<BulkOpenRoom> rooms,
        QuestionBody body,
        @Nullable Publication publish,
        @Nullable List<OpenedQuestion> otherRooms) {
    public BulkOpenRequest(List<BulkOpenRoom> rooms, QuestionBody body) {
        this(rooms, body, null, null);
    }
}
