package io.fairbuzz.core.model;

/** How an answer is compared with the correct choices. The lowercase name is public; the ordinal is stored, and its rule never changes. */
public enum Grading {
    EXACT,
    /** Compares folded text. */
    TEXT,
    /** The only correct choice is a number. The answers that are nearest to it are correct. */
    NEAREST,
    /** No answer is correct before a regrade. */
    HOST
}
