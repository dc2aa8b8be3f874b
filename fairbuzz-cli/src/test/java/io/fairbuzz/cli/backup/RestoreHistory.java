package io.fairbuzz.cli.backup;

import io.fairbuzz.protocol.host.FeedEvent;
import io.fairbuzz.protocol.host.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * What hosts read from a cluster and from the restore of its backup. Each feed is by partition.
 *
 * @param feedsBefore read before the backup started
 * @param feedsAfter read from the original cluster after its last write
 * @param rooms by ID, the rooms that the restored cluster lists
 */
record RestoreHistory(
        Map<String, List<FeedEvent>> feedsBefore,
        Map<String, List<FeedEvent>> feedsAfter,
        Map<String, List<FeedEvent>> restoredFeeds,
        Map<String, RestoredRoom> rooms) {
    /** {@code retriedRoomId} is the response to a repeated creation. */
    record RestoredRoom(boolean closed, List<Outcome> outcomes, String retriedRoomId) {}

    /** Checks that each partition was restored to one moment of its original, no earlier than the start of the backup. */
    List<String> findViolations() {
        List<String> violations = new ArrayList<>();
        feedsAfter.forEach((partition, original) -> {
            List<FeedEvent> restored = restoredFeeds.get(partition);
            if (restored.size() < feedsBefore.get(partition).size()) {
                violations.add("lost events: partition " + partition);
            }
            for (int index = 0; index < restored.size(); index++) {
                if (index >= original.size() || !isSameEvent(restored.get(index), original.get(index))) {
                    violations.add("changed event: " + restored.get(index));
                }
            }
        });
        Map<String, List<FeedEvent>> eventsByRoom = new HashMap<>(restoredFeeds.values().stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(FeedEvent::roomId)));
        rooms.keySet().forEach(roomId -> eventsByRoom.putIfAbsent(roomId, List.of()));
        eventsByRoom.forEach((roomId, events) -> findRoomViolation(roomId, events)
                .ifPresent(kind -> violations.add(kind + ": " + roomId + " " + rooms.get(roomId) + " " + events)));
        return violations;
    }

    private Optional<String> findRoomViolation(String roomId, List<FeedEvent> events) {
        RestoredRoom room = rooms.get(roomId);
        if ((room == null) == selectEvents(events, "room_deleted").isEmpty()) {
            return Optional.of("wrong existence");
        } else if (room == null) {
            return Optional.empty();
        } else if (room.closed() == selectEvents(events, "room_closed").isEmpty()) {
            return Optional.of("wrong closed");
        } else if (!room.outcomes().stream()
                .map(Outcome::digest)
                .toList()
                .equals(selectEvents(events, "ruling").stream()
                        .map(FeedEvent::digest)
                        .toList())) {
            return Optional.of("wrong rulings");
        } else if (!room.outcomes().stream()
                .flatMap(outcome -> outcome.judgements().stream())
                .collect(Collectors.toSet())
                .equals(selectEvents(events, "judgement").stream()
                        .map(FeedEvent::judgement)
                        .collect(Collectors.toSet()))) {
            return Optional.of("wrong judgements");
        } else if (room.outcomes().stream().anyMatch(outcome -> outcome.judgementsMayBeMissing() == room.closed())) {
            return Optional.of("wrong judgements_may_be_missing");
        }
        return room.retriedRoomId().equals(roomId) ? Optional.empty() : Optional.of("lost idempotency_key");
    }

    private static List<FeedEvent> selectEvents(List<FeedEvent> events, String type) {
        return events.stream().filter(event -> event.type().equals(type)).toList();
    }

    /** The original cluster may have deleted the room after the backup, which keeps only an event's actor and time. */
    private static boolean isSameEvent(FeedEvent restored, FeedEvent original) {
        return original.equals(restored)
                || original.equals(FeedEvent.withoutOutcome(
                                restored.position(), "erased", restored.roomId(), restored.question(), false)
                        .withAttribution(restored.actor(), restored.time()));
    }
}
