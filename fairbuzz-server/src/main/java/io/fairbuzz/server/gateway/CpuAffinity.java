package io.fairbuzz.server.gateway;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Pins event loops to CPUs. Linux otherwise often runs two loops that wake together on one CPU, while another is idle. */
final class CpuAffinity {
    private static final Logger LOGGER = LoggerFactory.getLogger(CpuAffinity.class);

    /** The size of glibc's {@code cpu_set_t}. */
    private static final int MASK_WORD_COUNT = 16;

    private CpuAffinity() {}

    /**
     * Pins the calling thread to its {@code loopIndex}-th allowed CPU, if it has exactly {@code loopCount} of them. Threads
     * that it starts later inherit that CPU. Only speed depends on this, so a failure is logged.
     */
    static void pinCurrentThread(int loopIndex, int loopCount) {
        try (Arena arena = Arena.ofConfined()) {
            int[] cpus = readAllowedCpus();
            if (cpus.length == loopCount) {
                MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORD_COUNT);
                mask.setAtIndex(JAVA_LONG, cpus[loopIndex] / Long.SIZE, 1L << (cpus[loopIndex] % Long.SIZE));
                callAffinityFunction("sched_setaffinity", mask);
            }
        } catch (IOException exception) {
            LOGGER.warn("Event loop {} is not pinned to a CPU", loopIndex, exception);
        }
    }

    static int[] readAllowedCpus() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORD_COUNT);
            callAffinityFunction("sched_getaffinity", mask);
            return BitSet.valueOf(mask.toArray(JAVA_LONG)).stream().toArray();
        }
    }

    @SuppressWarnings("restricted") // Nodes run with --enable-native-access.
    private static void callAffinityFunction(String name, MemorySegment mask) throws IOException {
        Linker linker = Linker.nativeLinker();
        FunctionDescriptor descriptor = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
        int result;
        try {
            result = (int) linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor)
                    .invokeExact(0, mask.byteSize(), mask);
        } catch (Throwable failure) {
            throw new IOException("cannot call " + name, failure);
        }
        if (result != 0) {
            throw new IOException(name + " returned " + result);
        }
    }
}
