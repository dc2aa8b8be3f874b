package io.fairbuzz.core.primary.delivery;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.primary.roster.Player;
import io.fairbuzz.core.primary.roster.Roster;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects which members of one room are owed standings. It reads nothing more in a room that has had no question with points. */
public final class RoomStandings {
    private final Roster roster;
    private final Archive archive;
    private final StandingsPublisher publisher;

    /** The rooms and shows whose standings every member is owed. */
    private final Set<String> changedIds = new LinkedHashSet<>();

    private final Set<Player> joinedMembers = new LinkedHashSet<>();

    /** See {@link Archive#findLastStandings}. */
    private @Nullable String lastStandingsId;

    public RoomStandings(Roster roster, Archive archive, StandingsPublisher publisher) {
        this.roster = roster;
        this.archive = archive;
        this.publisher = publisher;
        this.lastStandingsId = archive.findLastStandings(roster.roomId);
    }

    public void observeOpening(QuestionSettings settings) {
        String standingsId = settings.findStandingsId(roster.roomId);
        lastStandingsId = standingsId == null ? lastStandingsId : standingsId;
    }

    /** Call at the publication of the question's ruling, or of a judgement. */
    public void observePublication(int question) {
        QuestionSettings body = lastStandingsId == null ? null : archive.findStoredBody(roster.roomId, question);
        String standingsId = body == null ? null : body.findStandingsId(roster.roomId);
        if (standingsId != null) {
            changedIds.add(standingsId);
        }
    }

    public void observeWelcome(Player member) {
        if (lastStandingsId != null) {
            joinedMembers.add(member);
        }
    }

    public void sendDueStandings() {
        if (lastStandingsId == null || (changedIds.isEmpty() && joinedMembers.isEmpty())) {
            return;
        }
        if (!changedIds.contains(lastStandingsId)) {
            publisher.publishStandings(lastStandingsId, roster.roomId, List.copyOf(joinedMembers));
        }
        changedIds.forEach(standingsId -> publisher.publishStandings(standingsId, roster.roomId, roster.listMembers()));
        changedIds.clear();
        joinedMembers.clear();
    }
}
