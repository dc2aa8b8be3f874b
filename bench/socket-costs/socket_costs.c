// Measures the CPU cost of the system calls on an answer's path, over loopback TCP sockets that were idle before.
// Build and run: gcc -O2 socket_costs.c -luring -o socket_costs && taskset -c 0 ./socket_costs
#define _GNU_SOURCE
#include <err.h>
#include <liburing.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { SOCKET_COUNT = 3840, BATCH_SIZE = 64, ROUND_COUNT = 8, IDLE_MICROS = 300000 };

static int senders[SOCKET_COUNT];
static char payload[2048];
static struct epoll_event events[SOCKET_COUNT];
static struct io_uring ring;

static long require_success(long result, const char *operation) {
    if (result < 0)
        err(1, "%s", operation);
    return result;
}

static double get_cpu_micros(void) {
    struct timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static void connect_sockets(int epoll) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    require_success(bind(listener, &address, length), "bind");
    require_success(getsockname(listener, &address, &length), "getsockname");
    require_success(listen(listener, 1), "listen");
    for (int index = 0; index < SOCKET_COUNT; index++) {
        int receiver = require_success(socket(AF_INET, SOCK_STREAM, 0), "socket");
        require_success(connect(receiver, &address, length), "connect");
        senders[index] = require_success(accept(listener, NULL, NULL), "accept");
        setsockopt(senders[index], IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
        epoll_ctl(epoll, EPOLL_CTL_ADD, receiver, &(struct epoll_event){.events = EPOLLIN, .data.fd = receiver});
    }
}

static void send_individually(int byte_count) {
    for (int index = 0; index < SOCKET_COUNT; index++) {
        require_success(send(senders[index], payload, byte_count, 0), "send");
    }
}

static void send_batched(int byte_count) {
    for (int index = 0; index < SOCKET_COUNT; index++) {
        io_uring_prep_send(io_uring_get_sqe(&ring), senders[index], payload, byte_count, 0);
        if ((index + 1) % BATCH_SIZE == 0) {
            require_success(io_uring_submit_and_wait(&ring, BATCH_SIZE), "io_uring_submit_and_wait");
            io_uring_cq_advance(&ring, BATCH_SIZE);
        }
    }
}

static void receive_all(int epoll) {
    for (int remaining_count = SOCKET_COUNT; remaining_count > 0;) {
        int event_count = require_success(epoll_wait(epoll, events, SOCKET_COUNT, -1), "epoll_wait");
        for (int index = 0; index < event_count; index++, remaining_count--) {
            require_success(recv(events[index].data.fd, payload, sizeof payload, 0), "recv");
        }
    }
}

static void measure_costs(int epoll, const char *name, void (*send_all)(int), int byte_count) {
    double send_micros = 0, receive_micros = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
        usleep(IDLE_MICROS);
        double start_micros = get_cpu_micros();
        send_all(byte_count);
        double sent_micros = get_cpu_micros();
        receive_all(epoll);
        send_micros += sent_micros - start_micros;
        receive_micros += get_cpu_micros() - sent_micros;
    }
    printf("%-9s %4d bytes: write %.2f us, epoll + recv %.2f us\n", name, byte_count,
           send_micros / ROUND_COUNT / SOCKET_COUNT, receive_micros / ROUND_COUNT / SOCKET_COUNT);
}

int main(void) {
    int epoll = epoll_create1(0);
    connect_sockets(epoll);
    require_success(io_uring_queue_init(BATCH_SIZE, &ring, 0), "io_uring_queue_init");
    for (int byte_count = 60; byte_count <= 840; byte_count += 780) {
        measure_costs(epoll, "send", send_individually, byte_count);
        measure_costs(epoll, "io_uring", send_batched, byte_count);
    }
}
