package io.fairbuzz.server.pages;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.core.codec.Sha256;
import java.net.URI;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A page with its scripts, styles and icon inlined. It loads in one request, and a load balancer cannot mix the files of
 * two releases.
 *
 * @param contentSecurityPolicy permits exactly the inlined scripts and styles, by their hashes
 */
record PageDocument(String html, String contentSecurityPolicy) {
    private static final Pattern FILE_REFERENCE =
            Pattern.compile("<script type=\"module\" src=\"(?<script>[^\"]+)\"></script>"
                    + "|<script src=\"(?<library>[^\"]+)\"></script>"
                    + "|<link rel=\"stylesheet\" href=\"(?<style>[^\"]+)\" />"
                    + "|(?<=\")(?<image>[\\w/-]+\\.svg)(?=\")");

    static PageDocument assemblePage(String path, UnaryOperator<String> sourceReader) {
        URI base = URI.create(path);
        List<String> hashSources = new ArrayList<>();
        String html = FILE_REFERENCE.matcher(sourceReader.apply(path)).replaceAll(reference -> {
            if (reference.group("script") != null) {
                String entryPath = base.resolve(reference.group("script")).toString();
                return createInlineElement(
                        "script",
                        " type=\"module\"",
                        ModuleBundler.bundleModules(entryPath, sourceReader),
                        hashSources);
            }
            if (reference.group("library") != null) {
                String script = sourceReader.apply(
                        base.resolve(reference.group("library")).toString());
                return createInlineElement("script", "", script, hashSources);
            }
            if (reference.group("style") != null) {
                String css = sourceReader.apply(
                        base.resolve(reference.group("style")).toString());
                return createInlineElement("style", "", css, hashSources);
            }
            String svg =
                    sourceReader.apply(base.resolve(reference.group("image")).toString());
            return "data:image/svg+xml;base64," + Base64.getEncoder().encodeToString(svg.getBytes(UTF_8));
        });
        // Pages fail over to other nodes, whose addresses change while a page is open.
        return new PageDocument(
                html,
                "default-src 'self' " + String.join(" ", hashSources) + "; img-src data: blob:; media-src blob:;"
                        + " connect-src http: https: ws: wss:; frame-ancestors 'none'; base-uri 'none'; form-action 'none'");
    }

    /** Returns the element as a regex replacement, and adds the hash of {@code content} to {@code hashSources}. */
    private static String createInlineElement(
            String tagName, String attributes, String content, List<String> hashSources) {
        if (content.contains("</" + tagName)) {
            throw new IllegalArgumentException("an inlined " + tagName + " must not contain its end tag");
        }
        // Browsers hash the text after the HTML parser has normalized its line ends.
        String text = content.replace("\r\n", "\n");
        hashSources.add("'sha256-" + Base64.getEncoder().encodeToString(Sha256.hashText(text)) + "'");
        return Matcher.quoteReplacement("<" + tagName + attributes + ">" + text + "</" + tagName + ">");
    }
}
