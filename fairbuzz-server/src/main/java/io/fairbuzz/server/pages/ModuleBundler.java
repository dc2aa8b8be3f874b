package io.fairbuzz.server.pages;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.net.URI;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Joins ES modules into one script, so that the build needs no Node.js. It supports what the Prettier-formatted sources
 * in {@code web/} use: named imports, re-exports and exported immutable declarations, without cycles.
 */
final class ModuleBundler {
    private static final Pattern MODULE_STATEMENT = Pattern.compile(
            "^(?:(?<keyword>import|export) (?:\\*|\\{(?<names>[^}]*)}) from '(?<specifier>\\.[^']+)';"
                    + "|export (?<declaration>(?:(?:async )?function\\*?|class|const) (?<name>\\w+))"
                    + "|export \\{};"
                    + "|(?<unsupported>(?:import|export) .*))",
            Pattern.MULTILINE);
    private static final Pattern LEADING_COMMENT =
            Pattern.compile("^ *(?:// .*|/\\*\\*(?s:.*?)\\*/)", Pattern.MULTILINE);

    private final UnaryOperator<String> sourceReader;
    private final Set<String> visitedPaths = new HashSet<>();
    /** In evaluation order. */
    private final Map<String, String> definitionsByPath = new LinkedHashMap<>();

    /** Safari can run the importers of a module with a top-level await too early, so a library has none. */
    private final boolean allowsAwait;

    private ModuleBundler(UnaryOperator<String> sourceReader, boolean allowsAwait) {
        this.sourceReader = sourceReader;
        this.allowsAwait = allowsAwait;
    }

    /**
     * Returns one module script that evaluates {@code entryPath} after its dependencies.
     *
     * @throws IllegalArgumentException if a module is part of a cycle, or has an unsupported import or export
     */
    static String bundleModules(String entryPath, UnaryOperator<String> sourceReader) {
        return new ModuleBundler(sourceReader, true).createScript(entryPath);
    }

    /** Like {@link #bundleModules}, with the exports of {@code entryPath}, which must consist of named re-exports. */
    static String bundleLibrary(String entryPath, UnaryOperator<String> sourceReader) {
        String names = MODULE_STATEMENT
                .matcher(sourceReader.apply(entryPath))
                .results()
                .map(statement -> requireNonNull(statement.group("names"), statement.group()))
                .collect(joining(","))
                .replaceAll("\\w+ as |,(?=\\s*,)", "");
        return new ModuleBundler(sourceReader, false).createScript(entryPath) + "\nexport const {" + names + "} = "
                + formatReference(entryPath) + ";";
    }

    private String createScript(String entryPath) {
        addModule(entryPath);
        return "const $modules = {};\n" + String.join("\n", definitionsByPath.values());
    }

    private void addModule(String path) {
        if (definitionsByPath.containsKey(path)) {
            return;
        }
        if (!visitedPaths.add(path)) {
            throw new IllegalArgumentException(path + " is part of an import cycle");
        }
        List<String> exportedProperties = new ArrayList<>();
        String body = MODULE_STATEMENT
                .matcher(LEADING_COMMENT.matcher(sourceReader.apply(path)).replaceAll(""))
                .replaceAll(
                        statement -> Matcher.quoteReplacement(rewriteStatement(path, statement, exportedProperties)));
        definitionsByPath.put(
                path,
                formatReference(path) + (allowsAwait ? " = await (async " : " = (") + "() => {\n" + body + "\nreturn {"
                        + String.join(", ", exportedProperties) + "};\n})();");
    }

    /** Returns the replacement of {@code statement}, and adds what it exports to {@code exportedProperties}. */
    private String rewriteStatement(String path, MatchResult statement, List<String> exportedProperties) {
        if (statement.group("unsupported") != null) {
            throw new IllegalArgumentException(path + " has a statement that cannot be bundled: " + statement.group());
        }
        if (statement.group("declaration") != null) {
            exportedProperties.add(statement.group("name"));
            return statement.group("declaration");
        }
        if (statement.group("specifier") == null) {
            return "";
        }
        String dependencyPath =
                URI.create(path).resolve(statement.group("specifier")).toString();
        addModule(dependencyPath);
        String dependency = formatReference(dependencyPath);
        String names = statement.group("names");
        if (statement.group("keyword").equals("import")) {
            return "const {" + names.replace(" as ", ": ") + "} = " + dependency + ";";
        }
        exportedProperties.add(
                names == null
                        ? "..." + dependency
                        : "...{"
                                + names.replaceAll(
                                        "(?=(\\w+))(?:\\w+ as )?(\\w+)",
                                        "$2: " + Matcher.quoteReplacement(dependency) + ".$1")
                                + "}");
        return "";
    }

    private static String formatReference(String path) {
        return "$modules['" + path + "']";
    }
}
