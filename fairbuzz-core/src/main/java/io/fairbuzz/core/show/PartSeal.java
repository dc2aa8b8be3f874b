package io.fairbuzz.core.show;

import io.fairbuzz.core.model.CloseEvidence;
import java.util.List;

/**
 * The committed answers of one part. They are a function of the log, so every primary derives the same.
 *
 * @param rooms in the order of the part's room IDs, without the rooms that have no accepted answer
 * @param evidence that of all rooms of the part
 */
public record PartSeal(List<RoomSeal> rooms, CloseEvidence evidence) {}
