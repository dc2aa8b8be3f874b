package io.fairbuzz.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.SpoofChecker;
import com.ibm.icu.text.UnicodeSet;
import com.ibm.icu.text.UnicodeSetSpanner;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.auth.PlayerIdentity;
import java.util.List;

/** Turns the name that a guest typed into a player ID, and finds look-alikes with the confusables of Unicode TS 39. Thread-safe. */
final class GuestNames {
    /** With the characters that are drawn as a gap: Hangul fillers, the blank Braille pattern and the null notehead. */
    private static final UnicodeSetSpanner BLANKS =
            createSpanner("[[:White_Space:][:Cc:]\\u115f\\u1160\\u3164\\uffa0\\u2800\\U0001d159]");

    /** Without joiners, variation selectors and tags, which emoji and many scripts need. */
    private static final UnicodeSetSpanner UNNEEDED_INVISIBLES = createSpanner(
            "[[[:DI:][:Cs:]\\ufff9-\\ufffc]-[[:Join_Control:][:Variation_Selector:]\\U000e0020-\\U000e007f]]");

    private static final UnicodeSetSpanner INVISIBLES = createSpanner("[:DI:]");
    private static final UnicodeSet NO_CONTENT = new UnicodeSet("[[:M:][:Cf:][:DI:]\\u0020.]").freeze();
    private static final SpoofChecker CONFUSABLES = new SpoofChecker.Builder().build();

    private GuestNames() {}

    /** Returns {@code name} in NFC, with single spaces and without needless invisible characters, followed by {@code suffix}. */
    static String createPlayerId(String name, String suffix) {
        String text = Normalizer2.getNFCInstance()
                .normalize(collapseBlanks(UNNEEDED_INVISIBLES.deleteFrom(collapseBlanks(name))));
        if (NO_CONTENT.containsAll(text)) {
            throw new ApiException(ErrorCode.INVALID_NAME, "name must have a visible character other than a dot");
        }
        if (!PlayerIdentity.isValidSubject(text + suffix)) {
            throw new ApiException(
                    ErrorCode.INVALID_NAME,
                    "name must be at most " + (HostLimits.MAX_PLAYER_ID_BYTES - suffix.getBytes(UTF_8).length)
                            + " bytes of UTF-8, and no part of it between slashes may be \".\" or \"..\"");
        }
        return text + suffix;
    }

    /** Returns keys of which two look-alikes share one. The first ignores case; the second equates "Ian" with "lan", which folding hides. */
    static List<String> computeKeys(String playerId) {
        String visible = collapseBlanks(INVISIBLES.deleteFrom(collapseBlanks(playerId)));
        Normalizer2 folding = Normalizer2.getNFKCCasefoldInstance();
        return List.of(
                "folded:" + folding.normalize(CONFUSABLES.getSkeleton(folding.normalize(visible))),
                "cased:" + CONFUSABLES.getSkeleton(Normalizer2.getNFKCInstance().normalize(visible)));
    }

    private static String collapseBlanks(String text) {
        return BLANKS.replaceFrom(text, " ", UnicodeSetSpanner.CountMethod.WHOLE_SPAN)
                .strip();
    }

    private static UnicodeSetSpanner createSpanner(String pattern) {
        return new UnicodeSetSpanner(new UnicodeSet(pattern).freeze());
    }
}
