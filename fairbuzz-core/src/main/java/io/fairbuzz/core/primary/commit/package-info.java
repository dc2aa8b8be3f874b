/** A replica's inputs and outputs, and the pipeline that defers each visible effect until its records are committed. */
package io.fairbuzz.core.primary.commit;
