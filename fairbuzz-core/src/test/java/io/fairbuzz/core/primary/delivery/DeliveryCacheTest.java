package io.fairbuzz.core.primary.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeliveryCacheTest {
    private final DeliveryCache cache = new DeliveryCache(() -> 25_000);
    private final DeliveryCache.Entry<Long> first = cache.createEntry(bytes -> bytes);
    private final DeliveryCache.Entry<Long> second = cache.createEntry(bytes -> bytes);
    private final DeliveryCache.Entry<Long> third = cache.createEntry(bytes -> bytes);

    @Test
    void evictsTheLeastRecentlyUsedValue() {
        first.putValue(10_000L);
        second.putValue(10_000L);
        first.findValue();
        third.putValue(10_000L);

        assertThat(second.findValue()).isNull();
        assertThat(first.findValue()).isNotNull();
        assertThat(third.findValue()).isNotNull();
    }

    @Test
    void replacedAndClearedValuesReleaseTheirBytes() {
        first.putValue(10_000L);
        second.putValue(10_000L);
        second.putValue(11_000L);
        second.clearValue();
        third.putValue(10_000L);

        assertThat(first.findValue()).isNotNull();
    }

    @Test
    void keepsOnlyAValueThatExceedsTheLimit() {
        first.putValue(1L);
        second.putValue(30_000L);

        assertThat(first.findValue()).isNull();
        assertThat(second.findValue()).isNotNull();
    }
}
