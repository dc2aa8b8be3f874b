/** Compiles the code of a round before the node reports ready, by playing rounds on a private in-process cluster. */
package io.fairbuzz.server.warmup;
