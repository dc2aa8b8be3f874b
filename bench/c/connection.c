#include "connection.h"

#include <arpa/inet.h>
#include <err.h>
#include <errno.h>
#include <netinet/tcp.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <string.h>
#include <sys/epoll.h>
#include <unistd.h>

enum {
    MAX_EVENTS = 1024,
    MAX_FRAME_BYTES = 4096,
    MAX_HEADER_BYTES = 4096,
    MAX_BODY_BYTES = 256 * 1024,
    MAX_OUTPUT_BYTES = 4 * 1024 * 1024,
    FINAL_TEXT_FRAME = 0x81,
    FINAL_CLOSE_FRAME = 0x88,
    EXTENDED_LENGTH_16 = 126,
};

static int epoll_descriptor, listener_descriptor;
static Handlers handlers;
static Connection *flush_queue;

static void watch_descriptor(int operation, int descriptor, uint32_t events, Connection *connection) {
    if (epoll_ctl(epoll_descriptor, operation, descriptor, &(struct epoll_event){events, {.ptr = connection}}))
        err(1, "epoll_ctl failed for descriptor=%d", descriptor);
}

void start_listener(const char *host, int port, Handlers new_handlers) {
    handlers = new_handlers;
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port)};
    if (inet_pton(AF_INET, host, &address.sin_addr) != 1)
        errx(2, "host=%s is not an IPv4 address", host);
    listener_descriptor = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    // Accepted sockets inherit TCP_NODELAY.
    if (setsockopt(listener_descriptor, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int)) ||
        setsockopt(listener_descriptor, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int)) ||
        bind(listener_descriptor, (struct sockaddr *)&address, sizeof address) || listen(listener_descriptor, 65535))
        err(1, "cannot listen on %s:%d", host, port);
    epoll_descriptor = epoll_create1(0);
    watch_descriptor(EPOLL_CTL_ADD, listener_descriptor, EPOLLIN, NULL);
}

static void accept_connections(void) {
    for (int descriptor; (descriptor = accept4(listener_descriptor, NULL, NULL, SOCK_NONBLOCK)) >= 0;) {
        Connection *connection = allocate_zeroed(sizeof *connection);
        connection->descriptor = descriptor;
        watch_descriptor(EPOLL_CTL_ADD, descriptor, EPOLLIN, connection);
    }
    if (errno == EMFILE)
        err(1, "cannot accept a connection");
}

static void close_connection(Connection *connection) {
    close(connection->descriptor);
    connection->descriptor = -1;
}

static void queue_output(Connection *connection, Slice bytes) {
    if (connection->descriptor < 0)
        return;
    append_slice(&connection->output, bytes);
    if (!connection->is_flush_queued) {
        connection->is_flush_queued = true;
        connection->next_to_flush = flush_queue;
        flush_queue = connection;
    }
}

static void flush_connection(Connection *connection) {
    Buffer *output = &connection->output;
    if (connection->descriptor < 0)
        return;
    ssize_t sent_count = send(connection->descriptor, output->data, output->length, MSG_NOSIGNAL);
    if ((sent_count < 0 && errno != EAGAIN) || output->length > MAX_OUTPUT_BYTES) {
        close_connection(connection);
        return;
    }
    if (sent_count > 0) {
        output->length -= sent_count;
        memmove(output->data, output->data + sent_count, output->length);
    }
    if (connection->is_write_blocked != (output->length > 0)) {
        connection->is_write_blocked = output->length > 0;
        watch_descriptor(EPOLL_CTL_MOD, connection->descriptor, EPOLLIN | (output->length ? EPOLLOUT : 0), connection);
    }
}

void flush_connections(void) {
    for (; flush_queue; flush_queue = flush_queue->next_to_flush) {
        flush_queue->is_flush_queued = false;
        flush_connection(flush_queue);
    }
}

void send_text_frame(Connection *connection, Slice payload) {
    if (payload.length > UINT16_MAX)
        errx(1, "frame length=%zu exceeds %d", payload.length, UINT16_MAX);
    bool is_short = payload.length < EXTENDED_LENGTH_16;
    unsigned char header[] = {FINAL_TEXT_FRAME, is_short ? payload.length : EXTENDED_LENGTH_16, payload.length >> 8,
                              payload.length};
    queue_output(connection, (Slice){(char *)header, is_short ? 2 : 4});
    queue_output(connection, payload);
}

void send_response(Connection *connection, const char *status, Slice body) {
    static Buffer header;
    header.length = 0;
    append_format(&header, "HTTP/1.1 %s\r\nContent-Type: application/json\r\nContent-Length: %zu\r\n\r\n", status,
                  body.length);
    queue_output(connection, view_buffer(&header));
    queue_output(connection, body);
}

static Slice find_header(const char *headers, const char *prefix) {
    const char *value = strcasestr(headers, prefix);
    if (!value)
        return SLICE("");
    value += strlen(prefix);
    value += strspn(value, " ");
    return (Slice){value, strcspn(value, "\r")};
}

// RFC 6455 section 4.2.2.
static void upgrade_connection(Connection *connection, Slice key) {
    static Buffer text;
    text.length = 0;
    append_format(&text, "%.*s258EAFA5-E914-47DA-95CA-C5AB0DC85B11", FORMAT_ARGUMENTS(key));
    unsigned char hash[SHA_DIGEST_LENGTH], encoded_hash[32];
    EVP_EncodeBlock(encoded_hash, SHA1((unsigned char *)text.data, text.length, hash), sizeof hash);
    text.length = 0;
    append_format(&text,
                  "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                  "Sec-WebSocket-Accept: %s\r\n\r\n",
                  encoded_hash);
    queue_output(connection, view_buffer(&text));
    connection->is_websocket = true;
}

// Both parsers return the number of bytes consumed, 0 for an incomplete message, or -1 to close the connection.
static ssize_t parse_request(Connection *connection, char *data, size_t length) {
    char *header_end = memmem(data, length < MAX_HEADER_BYTES ? length : MAX_HEADER_BYTES, "\r\n\r\n", 4);
    if (!header_end)
        return length < MAX_HEADER_BYTES ? 0 : -1;
    char headers[MAX_HEADER_BYTES];
    *(char *)mempcpy(headers, data, header_end - data) = '\0';
    Slice body = {header_end + 4, parse_integer(find_header(headers, "\ncontent-length:"), 0)};
    if (body.length > MAX_BODY_BYTES)
        return -1;
    size_t request_length = body.data - data + body.length;
    if (request_length > length)
        return 0;
    Slice key = find_header(headers, "\nsec-websocket-key:");
    headers[strcspn(headers, "\r\n")] = '\0';
    if (key.length)
        upgrade_connection(connection, key);
    else
        handlers.on_request(connection, headers, body);
    return request_length;
}

static ssize_t parse_frame(Connection *connection, char *data, size_t length) {
    unsigned char *bytes = (unsigned char *)data;
    if (length < 6)
        return 0;
    size_t payload_length = bytes[1] & 0x7f, header_length = 6;
    if (payload_length > EXTENDED_LENGTH_16)
        return -1;
    if (payload_length == EXTENDED_LENGTH_16) {
        payload_length = bytes[2] << 8 | bytes[3];
        header_length = 8;
    }
    if (payload_length > MAX_FRAME_BYTES)
        return -1;
    if (header_length + payload_length > length)
        return 0;
    unsigned char *payload = bytes + header_length, *mask = payload - 4;
    for (size_t index = 0; index < payload_length; index++)
        payload[index] ^= mask[index % 4];
    if (bytes[0] == FINAL_CLOSE_FRAME) {
        if (payload_length >= 2 && (payload[0] << 8 | payload[1]) == 1000)
            handlers.on_normal_close(connection);
        return -1;
    }
    if (bytes[0] == FINAL_TEXT_FRAME)
        handlers.on_text_frame(connection, (Slice){(char *)payload, payload_length});
    return header_length + payload_length;
}

// One recv for each readiness event: epoll is level-triggered, so no recv is spent on EAGAIN.
static void read_connection(Connection *connection) {
    static char received[65536];
    ssize_t length = recv(connection->descriptor, received, sizeof received, 0);
    if (length <= 0) {
        if (length == 0 || errno != EAGAIN)
            close_connection(connection);
        return;
    }
    char *data = received;
    Buffer previous_input = connection->input;
    connection->input = (Buffer){0};
    if (previous_input.length) {
        append_slice(&previous_input, (Slice){received, length});
        data = previous_input.data;
        length = previous_input.length;
    }
    ssize_t consumed_count;
    while ((consumed_count = (connection->is_websocket ? parse_frame : parse_request)(connection, data, length)) > 0) {
        data += consumed_count;
        length -= consumed_count;
    }
    if (consumed_count < 0)
        close_connection(connection);
    else
        append_slice(&connection->input, (Slice){data, length});
    free(previous_input.data);
}

void poll_connections(int timeout_ms) {
    struct epoll_event events[MAX_EVENTS];
    int event_count = epoll_wait(epoll_descriptor, events, MAX_EVENTS, timeout_ms);
    for (int index = 0; index < event_count; index++) {
        Connection *connection = events[index].data.ptr;
        if (!connection) {
            accept_connections();
            continue;
        }
        if (events[index].events & ~EPOLLOUT)
            read_connection(connection);
        if (events[index].events & EPOLLOUT)
            flush_connection(connection);
    }
}
