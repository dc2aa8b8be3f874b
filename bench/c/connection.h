// Non-blocking sockets with HTTP/1.1 and WebSocket framing. Output is sent once for each epoll batch.
#pragma once

#include "text.h"

// Connections are never freed, so rooms may keep pointers to closed ones; output to those is discarded.
typedef struct Connection {
    int descriptor; // -1 once closed.
    bool is_websocket;
    bool is_flush_queued;
    bool is_write_blocked;
    Buffer input; // The incomplete message left by the previous read.
    Buffer output;
    struct Connection *next_to_flush;
    struct Room *room; // NULL before the join frame.
    size_t seat_index;
} Connection;

typedef struct {
    // `request_line` is NUL-terminated.
    void (*on_request)(Connection *connection, const char *request_line, Slice body);
    void (*on_text_frame)(Connection *connection, Slice payload);
    // Called for close code 1000 only.
    void (*on_normal_close)(Connection *connection);
} Handlers;

void start_listener(const char *host, int port, Handlers handlers);
// Handles one epoll batch, waiting at most `timeout_ms` for it.
void poll_connections(int timeout_ms);
void flush_connections(void);
void send_text_frame(Connection *connection, Slice payload);
// `status` is the status code and reason phrase, optionally followed by CRLF-separated headers.
void send_response(Connection *connection, const char *status, Slice body);
