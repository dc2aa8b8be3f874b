/** The {@code load} command and its subcommands for runs on several machines. */
package io.fairbuzz.cli.load;
