package io.fairbuzz.core.primary.roster;

import java.util.List;

/** A player or spectator to whose connections the primary sends, with or without an entry in a {@link Roster}. */
public interface Member {
    String getId();

    List<Attachment> getAttachments();
}
