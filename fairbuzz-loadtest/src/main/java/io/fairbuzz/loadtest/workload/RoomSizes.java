package io.fairbuzz.loadtest.workload;

import java.util.Arrays;

/** Room k, counted from 1, has weight k^-{@code exponent}. An exponent of 0 gives equal sizes. */
public record RoomSizes(double exponent, int maxSize) {
    /** Returns sizes in descending order whose sum is {@code playerCount}. */
    public int[] computeSizes(int roomCount, int playerCount) {
        double[] tailWeights = new double[roomCount + 1];
        for (int index = roomCount - 1; index >= 0; index--) {
            tailWeights[index] = tailWeights[index + 1] + Math.pow(index + 1, -exponent);
        }
        int[] sizes = new int[roomCount];
        double remainingCount = playerCount;
        for (int index = 0; index < roomCount; index++) {
            double size = Math.min(maxSize, remainingCount * Math.pow(index + 1, -exponent) / tailWeights[index]);
            remainingCount -= size;
            sizes[index] = (int) (size + 1e-6);
        }
        int remainder = playerCount - Arrays.stream(sizes).sum();
        for (int index = 0; remainder > 0; index++) {
            if (sizes[index] < maxSize) {
                sizes[index]++;
                remainder--;
            }
        }
        return sizes;
    }
}
