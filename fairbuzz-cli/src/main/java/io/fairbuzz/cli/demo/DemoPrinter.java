package io.fairbuzz.cli.demo;

import io.fairbuzz.protocol.host.RankingEntry;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.player.ServerMessage;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Help.Ansi;

/** The demo's terminal output. It uses color only on a terminal. */
record DemoPrinter(PrintWriter output) {
    private static final String ARRIVAL_FORMAT = "%-2s %-11s %7s %9s";
    private static final String RANKING_FORMAT = "%-2s %-11s %8s  %s";

    void printHeading(String text) {
        output.println();
        output.println(applyStyle("bold", text));
    }

    void printLine(String text) {
        output.println(("  " + text).stripTrailing());
    }

    void printFault(String text) {
        printLine(applyStyle("yellow", "! " + text));
    }

    void printVerdict(boolean passed, String text) {
        printLine((passed ? applyStyle("bold,green", "ok  ") : applyStyle("bold,red", "FAILED  ")) + text);
    }

    /** Prints the order in which the answers reached the cluster beside the ranking. */
    void printResult(ScriptedQuestion question, Ruling ruling) {
        List<PlayerHistory> arrivals = question.histories().stream()
                .sorted(Comparator.comparing(history -> history.arrivalMicros.getFirst()))
                .toList();
        List<String> rankingRows = formatRankingRows(question, ruling);
        output.println();
        printLine(applyStyle("faint", joinColumns("ARRIVAL ORDER", "FAIRBUZZ RANKING")));
        printLine(applyStyle(
                "faint",
                joinColumns(
                        ARRIVAL_FORMAT.formatted("#", "player", "link", "arrived"),
                        RANKING_FORMAT.formatted("#", "player", "reaction", ""))));
        for (int index = 0; index < arrivals.size(); index++) {
            PlayerHistory history = arrivals.get(index);
            long arrivedMs = (history.arrivalMicros.getFirst() - question.openedMicros()) / 1000;
            printLine(joinColumns(
                    ARRIVAL_FORMAT.formatted(
                            index + 1, history.profile.playerId(), history.profile.rttMs() + " ms", arrivedMs + " ms"),
                    index < rankingRows.size() ? rankingRows.get(index) : ""));
        }
        output.println();
        PlayerProfile firstArrival = arrivals.getFirst().profile;
        String winnerId = ruling.winner();
        if (winnerId != null && !winnerId.equals(firstArrival.playerId())) {
            printLine("%s (%d ms link) beats %s (%d ms link), whose packet came first."
                    .formatted(
                            winnerId,
                            question.getHistory(winnerId).profile.rttMs(),
                            firstArrival.playerId(),
                            firstArrival.rttMs()));
        }
    }

    private static List<String> formatRankingRows(ScriptedQuestion question, Ruling ruling) {
        List<String> rows = new ArrayList<>();
        for (RankingEntry entry : ruling.ranking()) {
            boolean isWinner = entry.playerId().equals(ruling.winner());
            int copyCount = question.getHistory(entry.playerId()).arrivalMicros.size();
            String note = isWinner ? "winner" : copyCount > 1 ? "sent " + copyCount + " times" : "";
            String row =
                    RANKING_FORMAT.formatted(entry.rank(), entry.playerId(), entry.reactionUs() / 1000 + " ms", note);
            rows.add(isWinner ? applyStyle("bold,green", row) : row);
        }
        for (PlayerHistory history : question.histories()) {
            if (history.replies.getFirst() instanceof ServerMessage.Refusal refusal) {
                rows.add(applyStyle(
                        "red", RANKING_FORMAT.formatted("-", history.profile.playerId(), "refused", refusal.reason())));
            }
        }
        return rows;
    }

    private static String joinColumns(String arrivalColumn, String rankingColumn) {
        return "%-32s | %s".formatted(arrivalColumn, rankingColumn);
    }

    private static String applyStyle(String style, String text) {
        return Ansi.AUTO.string("@|" + style + " " + text + "|@");
    }
}
