// Plays rounds of prompt, answer and ruling against server.c. Exits with 1 if a player misses a frame.
// Usage: client IPV4_ADDRESS PORT PLAYER_COUNT ROUND_COUNT
#include <arpa/inet.h>
#include <err.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { MAX_PLAYER_COUNT = 18999, POLL_INTERVAL_MICROS = 1000 };

// The sizes are those of Fairbuzz's frames.
enum { PROMPT_BYTES = 130, ANSWER_BYTES = 110, RULING_BYTES = 700 };
enum { MIN_ANSWER_MILLIS = 215, ANSWER_SPAN_MILLIS = 220, RULING_MILLIS = 750, ROUND_MILLIS = 1200 };

// Index 0 is the host's connection.
static int sockets[MAX_PLAYER_COUNT + 1];
static double answer_times[MAX_PLAYER_COUNT + 1];
static struct epoll_event events[MAX_PLAYER_COUNT + 1];
static char input[4096];

static double get_time_millis(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

static void send_frame(int descriptor, int size) {
    unsigned char frame[1024] = {0x81, 0x80 | (size < 126 ? size : 126)};
    int header_size = size < 126 ? 6 : 8;
    if (size >= 126) {
        frame[2] = size >> 8;
        frame[3] = size;
    }
    memset(frame + header_size, 'x', size);
    if (send(descriptor, frame, header_size + size, MSG_NOSIGNAL) < 0)
        err(1, "cannot send a frame");
}

static int open_connection(const struct sockaddr_in *address, int index) {
    int descriptor = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(descriptor, (const struct sockaddr *)address, sizeof *address))
        err(1, "connection %d failed", index);
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    dprintf(descriptor, "GET / HTTP/1.1\r\n\r\n");
    if (recv(descriptor, input, sizeof input, 0) <= 0)
        errx(1, "handshake %d failed", index);
    return descriptor;
}

// Returns the number of bytes that the players received. Like the load generator, it polls without blocking.
static long play_round(int epoll, int player_count) {
    long byte_count = 0;
    double start_millis = get_time_millis();
    send_frame(sockets[0], PROMPT_BYTES);
    for (int is_open = 1; get_time_millis() < start_millis + ROUND_MILLIS; usleep(POLL_INTERVAL_MICROS)) {
        double now_millis = get_time_millis();
        int event_count = epoll_wait(epoll, events, player_count, 0);
        for (int event_index = 0; event_index < event_count; event_index++) {
            int index = events[event_index].data.u32;
            int size = recv(sockets[index], input, sizeof input, 0);
            if (size <= 0)
                errx(1, "connection %d was closed", index);
            byte_count += size;
            if (is_open)
                answer_times[index] = now_millis + MIN_ANSWER_MILLIS + rand() % ANSWER_SPAN_MILLIS;
        }
        for (int index = 1; index <= player_count; index++) {
            if (answer_times[index] != 0 && answer_times[index] <= now_millis) {
                answer_times[index] = 0;
                send_frame(sockets[index], ANSWER_BYTES);
            }
        }
        if (is_open && now_millis > start_millis + RULING_MILLIS) {
            is_open = 0;
            send_frame(sockets[0], RULING_BYTES);
        }
    }
    return byte_count;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 5)
        errx(2, "usage: client IPV4_ADDRESS PORT PLAYER_COUNT ROUND_COUNT");
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(atoi(arguments[2]))};
    if (inet_pton(AF_INET, arguments[1], &address.sin_addr) != 1)
        errx(2, "%s is no IPv4 address", arguments[1]);
    int player_count = atoi(arguments[3]);
    if (player_count < 1 || player_count > MAX_PLAYER_COUNT) {
        errx(2, "PLAYER_COUNT must be from 1 to %d, but is %s", MAX_PLAYER_COUNT, arguments[3]);
    }
    int epoll = epoll_create1(0);
    for (int index = 0; index <= player_count; index++) {
        sockets[index] = open_connection(&address, index);
        epoll_ctl(epoll, EPOLL_CTL_ADD, sockets[index], &(struct epoll_event){EPOLLIN, {.u32 = index}});
    }
    long expected_count = (4L + PROMPT_BYTES + 4 + RULING_BYTES) * player_count;
    for (int round = 1; round <= atoi(arguments[4]); round++) {
        long byte_count = play_round(epoll, player_count);
        if (byte_count != expected_count)
            errx(1, "round %d delivered %ld bytes, expected %ld", round, byte_count, expected_count);
    }
    // The server exits at the end of this connection.
    close(sockets[0]);
}
