package io.fairbuzz.loadtest.workload;

import static io.fairbuzz.loadtest.workload.JsonFields.MAX_MILLIS;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.fairbuzz.loadtest.faults.Fault;
import io.fairbuzz.loadtest.faults.Regions;
import io.fairbuzz.loadtest.workload.Workload.Behaviors;
import io.fairbuzz.loadtest.workload.Workload.Handoff;
import io.fairbuzz.loadtest.workload.Workload.JoinEvent;
import io.fairbuzz.loadtest.workload.Workload.LinkClass;
import io.fairbuzz.loadtest.workload.Workload.LinkEvent;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.show.ShowLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Reads and validates a workload file. Invalid content causes an {@link IllegalArgumentException} that names the field. */
public final class WorkloadFile {
    private static final int MAX_PLAYER_COUNT = 10_000_000;
    private static final int MAX_ROUND_COUNT = 100_000;
    private static final double SHARE_TOLERANCE = 0.011;
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private final Path file;
    private final JsonFields root;
    private final int fileRoundCount;
    private final int roundCount;
    private final long roundIntervalMicros;

    private WorkloadFile(Path file, JsonFields root, @Nullable Integer roundCount) {
        this.file = file;
        this.root = root.allowOnly(
                "name",
                "seed",
                "rooms",
                "players",
                "room_size",
                "rounds",
                "round_interval_ms",
                "prompt_spread_ms",
                "question",
                "reaction_ms",
                "links",
                "clock_drift_ppm",
                "behaviors",
                "departures",
                "churn_per_round",
                "judgement_share",
                "host",
                "show",
                "join_events",
                "link_events",
                "regions",
                "faults");
        this.fileRoundCount = root.getInt("rounds", 1, MAX_ROUND_COUNT);
        if (roundCount != null) {
            root.getNode().put("rounds", roundCount);
        }
        this.roundCount = root.getInt("rounds", 1, MAX_ROUND_COUNT);
        this.roundIntervalMicros = root.getMicros("round_interval_ms", 1);
    }

    public static Workload readWorkload(Path file) throws IOException {
        return readWorkload(file, null);
    }

    /** A non-null {@code roundCount} replaces {@code rounds}, and drops the events and faults of later rounds. */
    public static Workload readWorkload(Path file, @Nullable Integer roundCount) throws IOException {
        return parseWorkload(Files.readAllBytes(file), file, roundCount);
    }

    /** Parses {@code json}, whose paths are relative to {@code file}. */
    public static Workload parseWorkload(byte[] json, Path file, @Nullable Integer roundCount) throws IOException {
        try {
            return new WorkloadFile(file, new JsonFields("", MAPPER.readTree(json)), roundCount).parseFields();
        } catch (JsonProcessingException exception) {
            String line = exception.getLocation() == null
                    ? ""
                    : ":" + exception.getLocation().getLineNr();
            throw new IllegalArgumentException(
                    file + line + ": invalid JSON: " + exception.getOriginalMessage(), exception);
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException(file + ": " + exception.getMessage(), exception);
        }
    }

    private static Workload.Host parseHost(JsonFields host) {
        return new Workload.Host(
                host.hasField("batch_size") ? host.getInt("batch_size", 1, HostLimits.MAX_BULK_ROOM_COUNT) : 0,
                host.getFlag("long_poll"));
    }

    private Workload parseFields() throws IOException {
        int roomCount = root.getInt("rooms", 1, MAX_PLAYER_COUNT);
        int playerCount = root.getInt("players", 0, MAX_PLAYER_COUNT);
        List<LinkClass> links = parseLinks();
        return new Workload(
                root.getString("name"),
                root.getLong("seed"),
                roomCount,
                playerCount,
                parseRoomSizes(Math.ceilDiv(playerCount, roomCount)),
                roundCount,
                roundIntervalMicros,
                root.getOptionalMicros("prompt_spread_ms", 0),
                parseQuestion(root.getObject("question")),
                parseReaction(root.getObject("reaction_ms")),
                links,
                root.getOptionalNumber("clock_drift_ppm", 0, 500_000),
                parseBehaviors(root.getObject("behaviors")),
                parseDepartureShares(root.getObject("departures")),
                root.getOptionalNumber("churn_per_round", 0, 1),
                root.getOptionalNumber("judgement_share", 0, 1),
                parseHost(root.getObject("host").allowOnly("batch_size", "long_poll")),
                root.hasField("show") ? parseShow(root.getObject("show")) : null,
                listEvents("join_events").stream().map(this::parseJoinEvent).toList(),
                listEvents("link_events").stream()
                        .map(event -> parseLinkEvent(event, links))
                        .toList(),
                root.hasField("regions") ? parseRegions(root.getObject("regions")) : Regions.NONE,
                listEvents("faults").stream().map(this::parseFault).toList());
    }

    private static Regions parseRegions(JsonFields fields) {
        fields.allowOnly("min_rtt_ms", "max_rtt_ms");
        long minMicros = fields.getMicros("min_rtt_ms", 0);
        return new Regions(minMicros, fields.getMicros("max_rtt_ms", Math.max(1, minMicros / 1000)));
    }

    private Workload.Show parseShow(JsonFields fields) {
        fields.allowOnly("kind", "scheduled", "release_delay_ms", "elimination");
        for (String name : List.of("prompt_spread_ms", "judgement_share", "host")) {
            if (root.hasField(name)) {
                throw new IllegalArgumentException(name + " and show exclude each other");
            }
        }
        boolean hidesRooms =
                fields.getOneOf("kind", List.of("rooms", "one_game")).equals("one_game");
        root.getInt("rooms", 1, hidesRooms ? 1 : ShowLimits.MAX_ROOM_COUNT);
        JsonFields elimination = fields.getObject("elimination").allowOnly("extra_players");
        return new Workload.Show(
                hidesRooms,
                fields.getFlag("scheduled"),
                fields.hasField("release_delay_ms") ? fields.getMicros("release_delay_ms", 0) : null,
                fields.hasField("elimination")
                        ? elimination.getInt("extra_players", 0, ShowLimits.MAX_EXTRA_PLAYER_COUNT)
                        : null);
    }

    private RoomSizes parseRoomSizes(int meanSize) {
        JsonFields fields = root.getObject("room_size");
        if (!root.hasField("room_size")
                || fields.getOneOf("distribution", List.of("uniform", "zipf")).equals("uniform")) {
            fields.allowOnly("distribution");
            return new RoomSizes(0, Integer.MAX_VALUE);
        }
        fields.allowOnly("distribution", "exponent", "max");
        return new RoomSizes(
                fields.getNumber("exponent", 0, 10),
                fields.hasField("max") ? fields.getInt("max", meanSize, Integer.MAX_VALUE) : Integer.MAX_VALUE);
    }

    private static QuestionRules parseQuestion(JsonFields fields) {
        fields.allowOnly(
                "prompt",
                "answer_window_ms",
                "min_reaction_ms",
                "correct_choices",
                "close_after",
                "excluded_players",
                "grading",
                "points",
                "reveal");
        // The generator sends a correct choice's exact bytes or "incorrect", which text grading treats like exact
        // grading.
        if (!List.of("exact", "text").contains(fields.getNode().path("grading").asText("exact"))) {
            throw new IllegalArgumentException("question.grading must be \"exact\" or \"text\"");
        }
        JsonFields closeAfter = fields.getObject("close_after").allowOnly("answer_count", "trailing_ms");
        return new QuestionRules(
                fields.getNode(),
                1000L
                        * (fields.hasField("answer_window_ms")
                                ? fields.getInt("answer_window_ms", 100, 120_000)
                                : 10_000),
                1000L * (fields.hasField("min_reaction_ms") ? fields.getInt("min_reaction_ms", 0, 120_000) : 100),
                fields.hasField("correct_choices") ? fields.getStrings("correct_choices") : null,
                fields.hasField("close_after")
                        ? new QuestionRules.CloseAfter(
                                closeAfter.getInt("answer_count", 1, MAX_PLAYER_COUNT),
                                1000L * closeAfter.getInt("trailing_ms", 0, 120_000))
                        : null,
                fields.hasField("excluded_players") ? Set.copyOf(fields.getStrings("excluded_players")) : Set.of());
    }

    private ReactionDistribution parseReaction(JsonFields fields) throws IOException {
        return new ReactionDistribution(parseSampler(fields), Math.max(1, fields.getOptionalMicros("quantum_ms", 0)));
    }

    private ToDoubleFunction<RandomGenerator> parseSampler(JsonFields fields) throws IOException {
        return switch (fields.getOneOf("distribution", List.of("uniform", "lognormal", "samples"))) {
            case "uniform" -> {
                fields.allowOnly("distribution", "min", "max", "quantum_ms");
                double min = fields.getNumber("min", 0, MAX_MILLIS);
                double max = fields.getNumber("max", (long) min, MAX_MILLIS);
                yield random -> min + random.nextDouble() * (max - min);
            }
            case "lognormal" -> {
                fields.allowOnly("distribution", "median", "sigma", "quantum_ms");
                double median = fields.getNumber("median", 0, MAX_MILLIS);
                double sigma = fields.getNumber("sigma", 0, 10);
                yield random -> Math.min((double) MAX_MILLIS, median * Math.exp(sigma * random.nextGaussian()));
            }
            default -> {
                fields.allowOnly("distribution", "file", "quantum_ms");
                List<double[]> rows = CsvFile.readRows(file.resolveSibling(fields.getString("file")), "reaction_ms");
                yield random -> rows.get(random.nextInt(rows.size()))[0];
            }
        };
    }

    private List<LinkClass> parseLinks() throws IOException {
        List<LinkClass> links = new ArrayList<>();
        for (JsonFields fields : root.getObjects("links")) {
            LinkClass link = parseLink(fields);
            if (links.stream().anyMatch(other -> other.name().equals(link.name()))) {
                throw new IllegalArgumentException("links[].name \"" + link.name() + "\" occurs twice");
            }
            links.add(link);
        }
        double shareSum = links.stream().mapToDouble(LinkClass::share).sum();
        if (Math.abs(shareSum - 1) > SHARE_TOLERANCE) {
            throw new IllegalArgumentException("links[].share must add up to 1, but adds up to " + shareSum);
        }
        return List.copyOf(links);
    }

    private LinkClass parseLink(JsonFields fields) throws IOException {
        if (fields.hasField("trace")) {
            fields.allowOnly("name", "share", "trace");
            RttTrace trace = RttTrace.readFile(file.resolveSibling(fields.getString("trace")));
            return new LinkClass(fields.getString("name"), fields.getNumber("share", 0, 1), 0, 0, null, trace);
        }
        fields.allowOnly("name", "share", "rtt_ms", "jitter_ms", "handoff", "trace");
        JsonFields handoff = fields.getObject("handoff").allowOnly("mean_interval_ms", "duration_ms", "rtt_ms");
        return new LinkClass(
                fields.getString("name"),
                fields.getNumber("share", 0, 1),
                fields.getMicros("rtt_ms", 0),
                fields.getOptionalMicros("jitter_ms", 0),
                fields.hasField("handoff")
                        ? new Handoff(
                                handoff.getMicros("mean_interval_ms", 1),
                                handoff.getMicros("duration_ms", 0),
                                handoff.getMicros("rtt_ms", 0))
                        : null,
                null);
    }

    private static Behaviors parseBehaviors(JsonFields fields) {
        String[] names = {
            "no_answer",
            "vanish",
            "reconnect",
            "duplicate",
            "over_report",
            "under_report",
            "inflate_rtt",
            "stop_reading"
        };
        fields.allowOnly(names);
        double[] shares = Arrays.stream(names)
                .mapToDouble(name -> fields.getOptionalNumber(name, 0, 1))
                .toArray();
        Behaviors behaviors =
                new Behaviors(shares[0], shares[1], shares[2], shares[3], shares[4], shares[5], shares[6], shares[7]);
        double dishonestShare = behaviors.overReport() + behaviors.underReport() + behaviors.inflateRtt();
        if (dishonestShare > 1 + SHARE_TOLERANCE) {
            throw new IllegalArgumentException(
                    "behaviors over_report, under_report and inflate_rtt must add up to at most 1, but add up to "
                            + dishonestShare);
        }
        return behaviors;
    }

    private static Map<Departure.Kind, Double> parseDepartureShares(JsonFields fields) {
        fields.allowOnly(Arrays.stream(Departure.Kind.values())
                .map(Departure.Kind::getJsonName)
                .toArray(String[]::new));
        Map<Departure.Kind, Double> shares = new EnumMap<>(Departure.Kind.class);
        for (Departure.Kind kind : Departure.Kind.values()) {
            if (fields.hasField(kind.getJsonName())) {
                shares.put(kind, fields.getNumber(kind.getJsonName(), 0, 1));
            }
        }
        double shareSum = shares.values().stream().reduce(0.0, Double::sum);
        if (shareSum > 1 + SHARE_TOLERANCE) {
            throw new IllegalArgumentException("departures must add up to at most 1, but add up to " + shareSum);
        }
        return Collections.unmodifiableMap(shares);
    }

    private List<JsonFields> listEvents(String name) {
        return root.getObjects(name).stream()
                .filter(event -> parseRound(event) <= roundCount)
                .toList();
    }

    private int parseRound(JsonFields event) {
        return event.getInt("round", 1, fileRoundCount);
    }

    private long parseStartMicros(JsonFields event) {
        return (parseRound(event) - 1) * roundIntervalMicros + event.getOptionalMicros("offset_ms", -MAX_MILLIS);
    }

    private JoinEvent parseJoinEvent(JsonFields fields) {
        fields.allowOnly("round", "offset_ms", "duration_ms", "players");
        return new JoinEvent(
                parseStartMicros(fields),
                fields.getMicros("duration_ms", 0),
                fields.getInt("players", 0, MAX_PLAYER_COUNT));
    }

    private LinkEvent parseLinkEvent(JsonFields fields, List<LinkClass> links) {
        fields.allowOnly("round", "offset_ms", "link", "share", "duration_ms", "rtt_ms", "disconnect", "reset");
        List<String> linkNames = links.stream().map(LinkClass::name).toList();
        return new LinkEvent(
                parseStartMicros(fields),
                fields.getMicros("duration_ms", 0),
                linkNames.indexOf(fields.getOneOf("link", linkNames)),
                fields.getNumber("share", 0, 1),
                fields.getMicros("rtt_ms", 0),
                fields.getFlag("disconnect"),
                fields.getFlag("reset"));
    }

    private Fault parseFault(JsonFields fields) {
        fields.allowOnly("round", "offset_ms", "action", "target", "duration_ms", "trigger", "share");
        Fault.Action action = parseEnum(fields, "action", Fault.Action.values());
        if (!action.isProxyFault()) {
            fields.allowOnly("round", "offset_ms", "action", "target", "duration_ms", "trigger");
        }
        if (action == Fault.Action.KILL_REGION && !root.hasField("regions")) {
            throw new IllegalArgumentException("the fault action kill_region requires regions");
        }
        boolean needsTarget = action != Fault.Action.KILL_ALL && !action.isProxyFault();
        long durationMicros = action == Fault.Action.RESET_CLIENTS
                ? fields.getOptionalMicros("duration_ms", 0)
                : fields.getMicros("duration_ms", 0);
        return new Fault(
                parseRound(fields),
                fields.getOptionalMicros("offset_ms", -MAX_MILLIS) / 1000,
                action,
                needsTarget || fields.hasField("target")
                        ? parseEnum(fields, "target", Fault.Target.values())
                        : Fault.Target.ANY,
                durationMicros / 1000,
                fields.hasField("trigger") ? parseEnum(fields, "trigger", Fault.Trigger.values()) : null,
                fields.hasField("share") ? fields.getNumber("share", 0, 1) : 1,
                false);
    }

    private static <T extends Fault.JsonEnum> T parseEnum(JsonFields fields, String name, T[] constants) {
        List<String> names =
                Arrays.stream(constants).map(Fault.JsonEnum::getJsonName).toList();
        return constants[names.indexOf(fields.getOneOf(name, names))];
    }
}
