package io.fairbuzz.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CpuListTest {
    @Test
    void dividesAllCpusAmongTheNodes() {
        assertThat(listShares("0-3,8", 2)).containsExactly(List.of(0, 1), List.of(2, 3, 8));
        assertThat(listShares("4,5", 3)).containsExactly(List.of(4), List.of(4), List.of(5));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "3-1", "0,", "a", "0-99999999999"})
    void rejectsAMalformedListByValue(String text) {
        assertThatThrownBy(() -> CpuList.parse(text)).hasMessageContaining("\"" + text + "\"");
    }

    private static List<List<Integer>> listShares(String cpuList, int nodeCount) {
        return IntStream.range(0, nodeCount)
                .mapToObj(index -> CpuList.selectShare(CpuList.parse(cpuList), index, nodeCount))
                .toList();
    }
}
