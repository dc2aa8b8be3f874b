package io.fairbuzz.cli.fairness;

import java.util.List;
import java.util.Locale;
import java.util.Map;

/** An SVG plot of unfair rulings against mean wait, with one panel for each workload. */
final class PolicyPlot {
    private static final int PANEL_WIDTH = 460;
    private static final int LEFT = 70;
    private static final int PLOT_WIDTH = 370;
    private static final int TOP = 44;
    private static final int DECADE_HEIGHT = 56;

    /** The axis is logarithmic from 100% to 0.01%. Its last grid line is 0. */
    private static final List<String> PERCENT_LABELS = List.of("100%", "10%", "1%", "0.1%", "0.01%", "0");

    private static final int BOTTOM = TOP + DECADE_HEIGHT * (PERCENT_LABELS.size() - 1);

    private final StringBuilder elements = new StringBuilder();
    private int panelCount;

    void addPanel(String title, Map<Policy, PolicyResult> results) {
        double maxWaitMillis = results.values().stream()
                .mapToDouble(PolicyResult::getMeanWaitMillis)
                .reduce(1, Math::max);
        int stepMillis = 100 * (int) Math.ceil(maxWaitMillis / 500);
        appendElement("<g transform='translate(%d 0)'>", panelCount++ * PANEL_WIDTH);
        appendText(LEFT, 22, "font-weight='bold' font-size='14'", title);
        appendText(LEFT + PLOT_WIDTH / 2.0, BOTTOM + 44, "text-anchor='middle'", "Mean ruling wait, ms");
        appendText(-(TOP + BOTTOM) / 2.0, 16, "text-anchor='middle' transform='rotate(-90)'", "Unfair rulings");
        for (int index = 0; index < PERCENT_LABELS.size(); index++) {
            int y = TOP + index * DECADE_HEIGHT;
            appendElement("<path d='M%d %dh%d' stroke='#ddd'/>", LEFT, y, PLOT_WIDTH);
            appendText(LEFT - 10, y + 4, "text-anchor='end'", PERCENT_LABELS.get(index));
        }
        for (int index = 0; index <= 5; index++) {
            appendText(
                    LEFT + index * PLOT_WIDTH / 5.0,
                    BOTTOM + 24,
                    "text-anchor='middle'",
                    String.valueOf(index * stepMillis));
        }
        // Reversed, so that the main policies are drawn over the variants.
        for (var entry : List.copyOf(results.entrySet()).reversed()) {
            PolicyResult result = entry.getValue();
            double x = LEFT + result.getMeanWaitMillis() / (5 * stepMillis) * PLOT_WIDTH;
            double y = Math.min(BOTTOM, TOP + DECADE_HEIGHT * (2 - Math.log10(result.getUnfairPercent())));
            appendPoint(entry.getKey(), x, y);
        }
        elements.append("</g>\n");
    }

    String formatSvg() {
        return "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 " + panelCount * PANEL_WIDTH + " " + (BOTTOM + 56)
                + "' font-family='sans-serif' font-size='12'>\n<rect width='100%' height='100%' fill='white'/>\n"
                + elements + "</svg>\n";
    }

    private void appendPoint(Policy policy, double x, double y) {
        boolean labelled = Policy.MAIN_POLICIES.contains(policy);
        String color = !labelled ? "#aaa" : policy.rule() == Policy.Rule.FAIRBUZZ ? "#c2410c" : "#1d4ed8";
        appendElement(
                "<circle cx='%.1f' cy='%.1f' r='%d' fill='%s'><title>%s</title></circle>",
                x, y, labelled ? 5 : 3, color, policy.name());
        if (!labelled) {
            return;
        }
        String fill = "fill='" + color + "'";
        switch (policy.rule()) {
            case FIRST_ARRIVAL -> appendText(x + 8, y - 6, fill, policy.name());
            case TRAILING_WINDOW -> appendText(x + 16, y + 4, fill, policy.name());
            case MEDIAN_RTT -> appendText(x + 8, y + 14, fill, policy.name());
            case WORST_RTT -> appendText(x, y - 10, fill + " text-anchor='middle'", policy.name());
            case ORACLE -> appendText(x, y < BOTTOM ? y + 18 : y - 10, fill + " text-anchor='middle'", policy.name());
            default -> appendText(x + 6, y - 10, fill + " font-weight='bold'", policy.name());
        }
    }

    private void appendText(double x, double y, String attributes, String text) {
        String escapedText = text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
        appendElement("<text x='%.1f' y='%.1f' %s>%s</text>", x, y, attributes, escapedText);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void appendElement(String format, Object... arguments) {
        elements.append(String.format(Locale.ROOT, format, arguments)).append('\n');
    }
}
