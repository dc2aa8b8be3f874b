/** The interfaces of a replicated log. The subpackages implement them with SOFAJRaft. */
package io.fairbuzz.server.replication;
