package io.fairbuzz.core.primary.delivery;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.primary.roster.Player;
import io.fairbuzz.core.primary.roster.Roster;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Collects which members of one room are owed standings. It reads nothing more in a room that has had no question with points. */
public final class RoomStandings {
    private final Roster roster;
    private final Archive archive;
    private final StandingsPublisher publisher;

    /** The rooms and shows whose standings every member is owed. */
    private final Set<String> changedIds = new LinkedHashSet<>();

    private final Set<Player> joinedMembers = new LinkedHashSet<>();

    /** See {@link Archive#listLastStandings}. */
    private List<String> lastStandingsIds;

    public RoomStandings(Roster roster, Archive archive, StandingsPublisher publisher) {
        this.roster = roster;
        this.archive = archive;
        this.publisher = publisher;
        this.lastStandingsIds = archive.listLastStandings(roster.roomId);
    }

    /** Call once the opening is applied. */
    public void observeOpening(QuestionSettings settings) {
        if (settings.findStandingsId(roster.roomId) != null) {
            lastStandingsIds = archive.listLastStandings(roster.roomId);
        }
    }

    /** Call at the publication of the question's ruling, or of a judgement. */
    public void observePublication(int question) {
        QuestionSettings body = lastStandingsIds.isEmpty() ? null : archive.findStoredBody(roster.roomId, question);
        String standingsId = body == null ? null : body.findStandingsId(roster.roomId);
        if (standingsId != null) {
            changedIds.add(standingsId);
        }
    }

    public void observeWelcome(Player member) {
        if (!lastStandingsIds.isEmpty()) {
            joinedMembers.add(member);
        }
    }

    public void sendDueStandings() {
        if (lastStandingsIds.isEmpty() || (changedIds.isEmpty() && joinedMembers.isEmpty())) {
            return;
        }
        for (String standingsId : lastStandingsIds) {
            if (!changedIds.contains(standingsId)) {
                publisher.publishStandings(standingsId, roster.roomId, List.copyOf(joinedMembers));
            }
        }
        changedIds.forEach(standingsId -> publisher.publishStandings(standingsId, roster.roomId, roster.listMembers()));
        changedIds.clear();
        joinedMembers.clear();
    }
}
