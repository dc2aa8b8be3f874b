// The least that any WebSocket server must do for a round: one write for the prompt, one read for the answer and one
// write for the ruling. It broadcasts what its first connection sends, discards all other input, and trusts its
// clients. Prints its CPU time for each player and round, in microseconds. Usage: server IPV4_ADDRESS PORT
#include <arpa/inet.h>
#include <err.h>
#include <netinet/tcp.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { MAX_SOCKET_COUNT = 19000, POLL_INTERVAL_MICROS = 10000, MASK_BYTES = 4 };

static int sockets[MAX_SOCKET_COUNT];
static int socket_count;
static struct epoll_event events[MAX_SOCKET_COUNT];
static unsigned char input[2048];

static double get_cpu_micros(void) {
    struct timespec time;
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static void accept_connection(int listener, int epoll) {
    static const char response[] = "HTTP/1.1 101 Switching Protocols\r\n\r\n";
    int descriptor = accept(listener, NULL, NULL);
    if (descriptor < 0)
        err(1, "cannot accept connection %d", socket_count);
    if (socket_count == MAX_SOCKET_COUNT)
        errx(1, "more than %d connections", MAX_SOCKET_COUNT);
    sockets[socket_count++] = descriptor;
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    recv(descriptor, input, sizeof input, 0);
    send(descriptor, response, strlen(response), MSG_NOSIGNAL);
    epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &(struct epoll_event){EPOLLIN | EPOLLET, {.fd = descriptor}});
}

// Each frame has a two-byte length and a mask of 0. Returns false at the end of the stream.
static bool broadcast_frame(void) {
    int byte_count = recv(sockets[0], input, sizeof input, 0);
    if (byte_count <= 0)
        return false;
    unsigned char *frame = input + MASK_BYTES;
    memcpy(frame, input, MASK_BYTES);
    frame[1] &= 0x7f;
    for (int index = 1; index < socket_count; index++)
        send(sockets[index], frame, byte_count - MASK_BYTES, MSG_NOSIGNAL);
    return true;
}

static int open_listener(const char *host, int port) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port)};
    if (inet_pton(AF_INET, host, &address.sin_addr) != 1)
        errx(2, "%s is no IPv4 address", host);
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 4096)) {
        err(1, "cannot listen on %s:%d", host, port);
    }
    return listener;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 3)
        errx(2, "usage: server IPV4_ADDRESS PORT");
    int listener = open_listener(arguments[1], atoi(arguments[2]));
    int epoll = epoll_create1(0);
    epoll_ctl(epoll, EPOLL_CTL_ADD, listener, &(struct epoll_event){EPOLLIN, {.fd = listener}});
    setlinebuf(stdout);
    puts("listening");
    double round_start_micros = 0;
    for (int broadcast_count = 0;;) {
        int event_count = epoll_wait(epoll, events, MAX_SOCKET_COUNT, -1);
        bool has_answer = false;
        for (int index = 0; index < event_count; index++) {
            int descriptor = events[index].data.fd;
            if (descriptor == listener) {
                accept_connection(listener, epoll);
            } else if (descriptor != sockets[0]) {
                has_answer = true;
                recv(descriptor, input, sizeof input, MSG_DONTWAIT);
            } else {
                bool is_prompt = broadcast_count++ % 2 == 0;
                if (is_prompt)
                    round_start_micros = get_cpu_micros();
                if (!broadcast_frame())
                    return 0;
                if (!is_prompt)
                    printf("%.1f\n", (get_cpu_micros() - round_start_micros) / (socket_count - 1));
            }
        }
        if (has_answer)
            usleep(POLL_INTERVAL_MICROS);
    }
}
