package io.fairbuzz.core.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.model.PlayerResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class PageIndexCacheTest {
    private final PageIndexCache cache = new PageIndexCache();

    // The two IDs have the same hash.
    private final PlayerResult first = new PlayerResult("Aa-player", true, false, null, 0, null);
    private final PlayerResult second = new PlayerResult("BB-player", true, true, null, 0, null);

    @Test
    void distinguishesIdsWithTheSameHash() {
        assertThat(findResult("BB-player", first, second)).isEqualTo(new IndexedResult(129, second));
        assertThat(findResult("Aa-player", first, second)).isEqualTo(new IndexedResult(128, first));
        assertThat(findResult("C#-player", first, second)).isNull();
    }

    @Test
    void indexesARewrittenPageAgain() {
        findResult("BB-player", first, second);

        assertThat(findResult("Aa-player", PlayerResult.ERASED, second)).isNull();
        assertThat(findResult("BB-player", PlayerResult.ERASED, second)).isEqualTo(new IndexedResult(129, second));
    }

    private IndexedResult findResult(String playerId, PlayerResult... page) {
        return cache.findResult(
                "digest", 1, new BinaryWriter().writeList(List.of(page)).toByteArray(), playerId);
    }
}
