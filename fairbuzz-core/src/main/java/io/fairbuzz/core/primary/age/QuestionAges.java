package io.fairbuzz.core.primary.age;

import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.primary.commit.CommitPipeline;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.stream.GatewayMessage;
import io.fairbuzz.core.stream.GatewayPacket;
import io.fairbuzz.core.timing.QuestionAge;
import io.fairbuzz.core.timing.RemoteReading;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * What one replica knows of the ages of open questions, on its own clock, for the time when it becomes the primary.
 *
 * <p>A question opened before the replica applied it. For the opposite bound, each replica sends readings of its clock to
 * the primary, which advances them by the time that it has held them, and logs them ahead of an opening. The question
 * then opened after the logged reading. A replica whose reading came too late converts that of another clock, or gets the
 * bound through {@link AgeExchange}.
 */
public final class QuestionAges {
    private static final long READING_INTERVAL_MICROS = 500_000;

    /** After this many readings, a leader has almost certainly received one. It then gets one in this many, against drift. */
    private static final int READING_DIVISOR = 8;
    /** The openings of one burst share a reading. */
    private static final long PROPOSAL_INTERVAL_MICROS = 5_000;
    /** Drops the clock of a replica that has restarted or has been removed. */
    private static final long MAX_READING_AGE_MICROS = 60_000_000;

    /** A longer head start verifies no win. */
    private static final long MAX_ANSWER_WINDOW_MICROS = 120_000_000;

    private final ReplicaEnvironment environment;
    private final OpeningReadings openingReadings;
    private final ShardState state;
    private final Map<String, QuestionAge> agesByRoom = new HashMap<>();

    /** The ages of the questions that are ruled but not released. */
    private final Map<String, QuestionAge> withheldAgesByRoom = new HashMap<>();

    /** Precedes the proposal of each room's last question, if that is ruled. In the order of the rulings. */
    private final SequencedMap<String, Long> ruledOpeningTimesByRoom = new LinkedHashMap<>();

    /** Includes the logged readings, so that a new primary has one of each clock before the first packet. */
    private final Map<Long, RemoteReading> readingsByClock = new LinkedHashMap<>();

    /** Bounds this replica's clock at any reading of another replica's clock. */
    private final Map<Long, RemoteReading> ownReadingsByClock = new HashMap<>();

    /** This replica's latest reading that precedes the proposal of every record applied from now on. */
    private @Nullable Long loggedReading;

    private @Nullable String leader;

    /** The intervals since {@link #leader} changed. */
    private long intervalCount;

    private long nextReadingAt = Long.MIN_VALUE;
    private long nextProposalAt = Long.MIN_VALUE;

    public QuestionAges(ReplicaEnvironment environment, ShardState state) {
        this.environment = environment;
        this.state = state;
        this.openingReadings = new OpeningReadings(state);
    }

    /** A relation between two clocks does not depend on the log, and cannot be measured again once the other has restarted. */
    public void copyClockRelations(QuestionAges earlier) {
        ownReadingsByClock.putAll(earlier.ownReadingsByClock);
        convertOpeningReadings();
    }

    public Encodable captureOpeningReadings() {
        return openingReadings.captureState();
    }

    public QuestionAge getAge(String roomId, long now) {
        return agesByRoom.getOrDefault(roomId, QuestionAge.createUnknown(now));
    }

    /** Returns the age of the room's question that is open, or whose ruling is withheld. */
    public QuestionAge getUnreleasedAge(String roomId, long now) {
        return withheldAgesByRoom.getOrDefault(roomId, getAge(roomId, now));
    }

    /** Returns a time before the proposal of the room's last question, or null. A ruled one is remembered for the longest answer window. */
    public @Nullable Long findLastOpeningTime(String roomId, boolean ruled, long now) {
        return ruled && !withheldAgesByRoom.containsKey(roomId)
                ? ruledOpeningTimesByRoom.get(roomId)
                : getUnreleasedAge(roomId, now).openedEarliest();
    }

    /** Returns the number of open questions whose age has both bounds. */
    long countBoundedAges() {
        return agesByRoom.values().stream().filter(QuestionAge::hasBothBounds).count();
    }

    /** Tightens the age of the room's open question. */
    void addBounds(String roomId, QuestionAge bounds, long now) {
        agesByRoom.put(roomId, getAge(roomId, now).withBoundsOf(bounds));
    }

    /** Tightens an age with the time for which a gateway has had the question. A gateway has no opposite bound: a deposed
     * primary can send its prompts after those of its successor. */
    public void addGatewayBounds(String roomId, GatewayMessage.ReportQuestionAge report, long now) {
        QuestionAge age = getAge(roomId, now)
                .withOpenedLatest(now - report.minAgeMicros() + report.minAgeMicros() / RemoteReading.DRIFT_DIVISOR);
        agesByRoom.put(roomId, age);
    }

    /** Records that this replica's clock had passed {@code queriedAt} when another one showed {@code answeredAt}. */
    void relateClock(GatewayPacket.ClockReading answeredAt, long queriedAt) {
        ownReadingsByClock.put(
                answeredAt.clockId(),
                new RemoteReading(/* reading= */ queriedAt, /* receivedAt= */ answeredAt.reading()));
        receiveReading(answeredAt);
        convertOpeningReadings();
    }

    /** Observes a record that took effect. A {@code replayed} record may have been committed long before {@code now}. */
    public void observeRecord(LogRecord record, boolean replayed, long now) {
        openingReadings.observeRecord(record);
        if (record instanceof LogRecord.MarkClock mark) {
            if (!replayed) {
                addReading(mark.clockId(), mark.reading(), now);
            }
            Long ownReading = convertReading(mark);
            if (ownReading != null) {
                advanceLoggedReading(ownReading);
            }
        } else if (record instanceof LogRecord.OpenQuestion open) {
            QuestionAge age = QuestionAge.createInherited(loggedReading, now, !replayed);
            // A replayed opening may precede the upgrade.
            if (!replayed && environment.getProtocolVersion() >= NodeProtocol.VERSION_6) {
                age.promptDelays().startRejoinTracking();
            }
            agesByRoom.put(open.roomId(), age);
        } else if (record instanceof LogRecord.MarkRejoin mark) {
            getAge(mark.roomId(), now).promptDelays().recordRejoin(mark.playerId());
        } else if (record instanceof LogRecord.MarkServedTime mark) {
            agesByRoom.put(mark.roomId(), getAge(mark.roomId(), now).withServedMicros(mark.servedMicros()));
        } else if (record instanceof LogRecord.MarkFirstPrompt mark) {
            agesByRoom
                    .computeIfAbsent(mark.roomId(), _ -> QuestionAge.createUnknown(now))
                    .promptDelays()
                    .recordDelay(mark.playerId(), mark.delayMicros());
        } else if (record instanceof LogRecord.SeatPlayer seat && agesByRoom.containsKey(seat.roomId())) {
            getAge(seat.roomId(), now).promptDelays().removePlayer(seat.playerId());
        } else if (record instanceof LogRecord.Ruling ruling) {
            QuestionAge age = agesByRoom.remove(ruling.roomId());
            rememberOpeningTime(ruling.roomId(), age == null ? null : age.openedEarliest(), now);
            if (age != null
                    && state.findWithheldRuling(ruling.roomId()) > 0
                    && !state.getWithheldRulings().belongsToShow(ruling.roomId())) {
                withheldAgesByRoom.put(ruling.roomId(), age);
            }
        } else if (record instanceof LogRecord.RuleShow rule) {
            agesByRoom.remove(rule.ruling().summary().roomId());
        } else if (record instanceof LogRecord.ReleaseRuling release) {
            withheldAgesByRoom.remove(release.roomId());
        } else if (record instanceof LogRecord.DeleteRoom delete) {
            withheldAgesByRoom.remove(delete.roomId());
        } else if (record instanceof LogRecord.MarkHistoryLoss) {
            agesByRoom.clear();
        }
    }

    private void rememberOpeningTime(String roomId, @Nullable Long openedEarliest, long now) {
        ruledOpeningTimesByRoom.remove(roomId);
        while (!ruledOpeningTimesByRoom.isEmpty()
                && now - ruledOpeningTimesByRoom.firstEntry().getValue() > MAX_ANSWER_WINDOW_MICROS) {
            ruledOpeningTimesByRoom.pollFirstEntry();
        }
        if (openedEarliest != null) {
            ruledOpeningTimesByRoom.put(roomId, openedEarliest);
        }
    }

    /** Sends a reading to the leader, which may be this replica, if one is due. Returns the microseconds until the next. */
    public long sendDueReading() {
        long now = environment.readClock();
        String currentLeader = environment.findLeader();
        if (!Objects.equals(currentLeader, leader)) {
            leader = currentLeader;
            intervalCount = 0;
            nextReadingAt = now;
        }
        if (now >= nextReadingAt) {
            nextReadingAt = now + READING_INTERVAL_MICROS;
            intervalCount++;
            if (leader != null && (intervalCount <= READING_DIVISOR || intervalCount % READING_DIVISOR == 0)) {
                environment.sendToReplica(leader, new GatewayPacket.ClockReading(environment.getClockId(), now));
            }
        }
        return nextReadingAt - now;
    }

    public void receiveReading(GatewayPacket.ClockReading packet) {
        addReading(packet.clockId(), packet.reading(), environment.readClock());
    }

    /** Call before proposing an opening. */
    public void proposeReadings(CommitPipeline pipeline) {
        long now = environment.readClock();
        if (now >= nextProposalAt) {
            nextProposalAt = now + PROPOSAL_INTERVAL_MICROS;
            addReading(environment.getClockId(), now, now);
            readingsByClock.forEach((clockId, known) ->
                    pipeline.proposeRecord(new LogRecord.MarkClock(clockId, known.getMinReading(now))));
        }
    }

    /** Bounds the openings that came in a snapshot, or before this replica could convert their readings. */
    private void convertOpeningReadings() {
        long now = environment.readClock();
        openingReadings.visitReadings((roomId, mark) -> {
            Long ownReading = convertReading(mark);
            if (ownReading != null) {
                agesByRoom.put(roomId, getAge(roomId, now).withOpenedEarliest(ownReading));
            }
        });
    }

    /** Returns a lower bound on this replica's clock at the time of {@code mark}, or null if the clocks are unrelated. */
    private @Nullable Long convertReading(LogRecord.MarkClock mark) {
        if (mark.clockId() == environment.getClockId()) {
            return mark.reading();
        }
        RemoteReading ownReading = ownReadingsByClock.get(mark.clockId());
        return ownReading == null ? null : ownReading.getMinReading(mark.reading());
    }

    private void advanceLoggedReading(long reading) {
        loggedReading = loggedReading == null ? reading : Math.max(loggedReading, reading);
    }

    /** Keeps the tighter bound, so that a delayed packet loosens nothing. */
    private void addReading(long clockId, long reading, long now) {
        readingsByClock.values().removeIf(known -> now - known.receivedAt() > MAX_READING_AGE_MICROS);
        readingsByClock.merge(
                clockId,
                new RemoteReading(reading, now),
                (known, added) -> known.getMinReading(now) >= reading ? known : added);
    }
}
