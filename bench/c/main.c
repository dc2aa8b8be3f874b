// The socket floor: one single-threaded epoll process that plays rounds without authentication, storage or
// replication. This file holds the event loop and the host routes that the load generator needs.
#include "room.h"

#include <err.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static const char *host;
static int port;
static Buffer response;

static size_t parse_query_parameter(const char *path, const char *prefix, size_t default_value) {
    const char *parameter = strstr(path, prefix);
    return parameter ? strtoul(parameter + strlen(prefix), NULL, 10) : default_value;
}

static void send_problem(Connection *connection, const char *status, const char *code, const char *detail) {
    append_format(&response, "{\"status\":%d,\"code\":\"%s\",\"detail\":\"%s\"}", atoi(status), code, detail);
    send_response(connection, status, view_buffer(&response));
}

static void issue_tokens(Connection *connection, size_t room_index, Slice body) {
    Slice player_ids = FIND_FIELD(body, "player_ids");
    append_slice(&response, SLICE("{\"tokens\":["));
    const char *separator = "";
    for (Slice player_id; (player_id = take_json_value(&player_ids)).length >= 2; separator = ",")
        append_format(&response, "%s{\"player_id\":%.*s,\"token\":\"%zu.%zu\",\"endpoints\":[\"%s\"]}", separator,
                      FORMAT_ARGUMENTS(player_id), room_index, add_seat(find_room(room_index), player_id),
                      endpoint_url);
    append_slice(&response, SLICE("]}"));
    send_response(connection, "200 OK", view_buffer(&response));
}

static void put_question(Connection *connection, Room *room, size_t number, Slice body) {
    Question *latest = find_question(room, room->question_count);
    Slice prompt = FIND_FIELD(body, "prompt");
    if (FIND_FIELD(body, "close_after").data || FIND_FIELD(body, "excluded_players").length > 2) {
        send_problem(connection, "400 Bad Request", "unsupported",
                     "close_after and excluded_players are not supported");
    } else if (!prompt.data || prompt.length > 16384) {
        send_problem(connection, "400 Bad Request", "invalid", "prompt is required and at most 16384 bytes");
    } else if (find_question(room, number)) {
        send_response(connection, "200 OK", SLICE("{}"));
    } else if (number != room->question_count + 1 || (latest && !latest->ranking)) {
        send_problem(connection, "409 Conflict", "conflict", "the previous question has no ruling");
    } else {
        open_question(room, body);
        send_response(connection, "201 Created", SLICE("{}"));
    }
}

// `path` is the part of the request target after the room ID.
static void handle_room_request(Connection *connection, size_t room_index, const char *method, const char *path,
                                Slice body) {
    Room *room = find_room(room_index);
    size_t number = 0;
    sscanf(path, "/questions/%zu", &number);
    Question *question = find_question(room, number);
    if (!*path) {
        size_t player_count = 0;
        for (size_t index = 0; index < room->seat_count; index++)
            player_count += room->seats[index].connection != NULL;
        append_format(&response,
                      "{\"room_id\":\"%s\",\"primary\":\"%s\",\"replicas\":[\"%s\"],\"player_count\":%zu,"
                      "\"last_question\":%zu}",
                      room->id, node_id, node_id, player_count, room->question_count);
        send_response(connection, "200 OK", view_buffer(&response));
    } else if (strcmp(path, "/tokens") == 0) {
        issue_tokens(connection, room_index, body);
    } else if (strcmp(method, "PUT") == 0) {
        put_question(connection, room, number, body);
    } else if (!question || !strstr(path, "/ruling")) {
        send_problem(connection, "404 Not Found", "not_found", "unknown question or route");
    } else if (!question->ranking && parse_query_parameter(path, "wait_ms=", 0) == 0) {
        send_response(connection, "202 Accepted", SLICE("{}"));
    } else {
        request_ruling(room, question,
                       (LongPoll){.connection = connection,
                                  .offset = parse_query_parameter(path, "offset=", 0),
                                  .limit = parse_query_parameter(path, "limit=", 10000)});
    }
}

// A room ID is "n<port>-<room index>". A request for another process's room is redirected to it.
static void handle_request(Connection *connection, const char *request_line, Slice body) {
    char method[8] = "", target[512] = "";
    int owner_port, prefix_length = 0;
    size_t room_index;
    response.length = 0;
    sscanf(request_line, "%7s %511s", method, target);
    bool has_room_id = sscanf(target, "/v1/rooms/n%d-%zu%n", &owner_port, &room_index, &prefix_length) == 2;
    if (strcmp(target, "/healthz") == 0 || strcmp(target, "/readyz") == 0) {
        send_response(connection, "200 OK", SLICE("{}"));
    } else if (strcmp(method, "POST") == 0 && strcmp(target, "/v1/rooms") == 0) {
        append_format(&response, "{\"room_id\":\"%s\"}", create_room()->id);
        send_response(connection, "201 Created", view_buffer(&response));
    } else if (has_room_id && owner_port != port) {
        char status[640];
        snprintf(status, sizeof status, "307 Temporary Redirect\r\nLocation: http://%s:%d%s", host, owner_port, target);
        send_response(connection, status, SLICE(""));
    } else if (has_room_id && find_room(room_index)) {
        handle_room_request(connection, room_index, method, target + prefix_length, body);
    } else {
        send_problem(connection, "404 Not Found", "not_found", "unknown room or route");
    }
}

int main(int argument_count, char **arguments) {
    if (argument_count != 4 || atoi(arguments[3]) < 10)
        errx(2, "usage: epoll-server IPV4_ADDRESS PORT PING_INTERVAL_MS (at least 10)");
    host = arguments[1];
    port = (uint16_t)atoi(arguments[2]);
    int ping_interval_ms = atoi(arguments[3]);
    snprintf(node_id, sizeof node_id, "n%d", port);
    snprintf(endpoint_url, sizeof endpoint_url, "ws://%s:%d/v1/play", host, port);
    start_listener(host, port, (Handlers){handle_request, handle_player_frame, release_seat});
    for (;;) {
        run_timers(ping_interval_ms);
        flush_connections();
        poll_connections(10);
    }
}
