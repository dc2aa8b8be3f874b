#include "room.h"

#include <inttypes.h>
#include <openssl/sha.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

// ALLOWANCE_US is Fairbuzz's default `max_link_delay_ms`: a baseline has no estimator and no pause handling.
enum { ALLOWANCE_US = 3000000, TOLERANCE_US = 20000, TOP_COUNT = 10, TIMER_PERIOD_MS = 10 };

char node_id[8], endpoint_url[64];
static Room **rooms;
static size_t room_count;
static Buffer message, ping_frame;

static int64_t read_clock_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

Room *create_room(void) {
    Room *room = allocate_zeroed(sizeof *room);
    snprintf(room->id, sizeof room->id, "%s-%zu", node_id, room_count);
    rooms = reallocate_memory(rooms, (room_count + 1) * sizeof *rooms);
    return rooms[room_count++] = room;
}

Room *find_room(size_t room_index) {
    return room_index < room_count ? rooms[room_index] : NULL;
}

Question *find_question(const Room *room, size_t number) {
    return number >= 1 && number <= room->question_count ? &room->questions[number - 1] : NULL;
}

static Answer *find_eligible_answer(const Question *question, size_t seat_index) {
    bool is_eligible =
        question && seat_index < question->seat_count && question->answers[seat_index].state != NOT_ELIGIBLE;
    return is_eligible ? &question->answers[seat_index] : NULL;
}

size_t add_seat(Room *room, Slice player_id) {
    room->seats = reallocate_memory(room->seats, (room->seat_count + 1) * sizeof(Seat));
    room->seats[room->seat_count] = (Seat){.player_id = copy_slice(player_id)};
    return room->seat_count++;
}

void open_question(Room *room, Slice body) {
    room->questions = reallocate_memory(room->questions, ++room->question_count * sizeof(Question));
    Question *question = find_question(room, room->question_count);
    *question = (Question){
        .number = room->question_count,
        .opened_at_us = read_clock_us(),
        .window_us = 1000 * parse_integer(FIND_FIELD(body, "answer_window_ms"), 10000),
        .min_reaction_us = 1000 * parse_integer(FIND_FIELD(body, "min_reaction_ms"), 100),
        .correct_choices = copy_slice(FIND_FIELD(body, "correct_choices")),
        .answers = allocate_zeroed(room->seat_count * sizeof(Answer)),
        .seat_count = room->seat_count,
    };
    Slice prompt = FIND_FIELD(body, "prompt");
    append_format(&question->prompt_frame,
                  "{\"type\":\"prompt\",\"question\":%zu,\"stamp\":\"%032" PRIx64 "\",\"prompt\":%.*s,"
                  "\"answer_window_ms\":%" PRId64 "}",
                  question->number, question->opened_at_us, FORMAT_ARGUMENTS(prompt), question->window_us / 1000);
    for (size_t index = 0; index < room->seat_count; index++) {
        Seat *seat = &room->seats[index];
        if (!seat->connection)
            continue;
        question->answers[index] =
            (Answer){.state = UNDECIDED, .is_awaited = !seat->is_away, .player_id = seat->player_id};
        question->awaited_count += !seat->is_away;
        send_text_frame(seat->connection, view_buffer(&question->prompt_frame));
    }
}

static void compute_tie_hash(const Room *room, const Answer *answer, unsigned char *hash) {
    message.length = 0;
    append_format(&message, "%s:%zu:%.*s", room->id, room->question_count, (int)answer->player_id.length - 2,
                  answer->player_id.data + 1);
    SHA256((unsigned char *)message.data, message.length, hash);
}

static int compare_answers(const void *left_pointer, const void *right_pointer, void *room) {
    const Answer *left = *(Answer *const *)left_pointer, *right = *(Answer *const *)right_pointer;
    if (left->reaction_us != right->reaction_us)
        return left->reaction_us < right->reaction_us ? -1 : 1;
    unsigned char left_hash[SHA256_DIGEST_LENGTH], right_hash[SHA256_DIGEST_LENGTH];
    compute_tie_hash(room, left, left_hash);
    compute_tie_hash(room, right, right_hash);
    return memcmp(left_hash, right_hash, SHA256_DIGEST_LENGTH);
}

static bool can_win(const Question *question, const Answer *answer) {
    Slice choices = question->correct_choices;
    for (Slice choice; (choice = take_json_value(&choices)).data;)
        if (are_equal(choice, answer->choice))
            return true;
    return !question->correct_choices.data;
}

// Appends the entry without its closing brace.
static void append_ranking_entry(Buffer *buffer, const Answer *answer, bool is_first) {
    append_slice(buffer, is_first ? SLICE("{\"rank\":") : SLICE(",{\"rank\":"));
    append_integer(buffer, answer->rank);
    append_slice(buffer, SLICE(",\"player_id\":"));
    append_slice(buffer, answer->player_id);
    append_slice(buffer, SLICE(",\"reaction_us\":"));
    append_integer(buffer, answer->reaction_us);
}

static void append_ranking_page(Buffer *buffer, const Question *question, size_t offset, size_t limit) {
    for (size_t index = offset; index < question->ranked_count && index - offset < limit; index++) {
        const Answer *answer = question->ranking[index];
        append_ranking_entry(buffer, answer, index == offset);
        append_slice(buffer, SLICE(",\"choice\":"));
        append_slice(buffer, answer->choice.data ? answer->choice : SLICE("null"));
        append_slice(buffer, SLICE(",\"correct\":"));
        Slice correct = can_win(question, answer) ? SLICE("true") : SLICE("false");
        append_slice(buffer, question->correct_choices.data ? correct : SLICE("null"));
        append_slice(buffer, SLICE(",\"flags\":[]}"));
    }
}

static void send_ruling_frame(Connection *connection, const Question *question, const Answer *answer) {
    message.length = 0;
    append_slice(&message, view_buffer(&question->ruling_prefix));
    if (answer->rank) {
        append_slice(&message, SLICE("{\"status\":\"ranked\",\"rank\":"));
        append_integer(&message, answer->rank);
        append_slice(&message, SLICE(",\"reaction_us\":"));
        append_integer(&message, answer->reaction_us);
    } else if (answer->refusal_reason) {
        append_format(&message, "{\"status\":\"refused\",\"reason\":\"%s\"", answer->refusal_reason);
    } else {
        append_slice(&message, SLICE("{\"status\":\"no_answer\""));
    }
    append_slice(&message, SLICE("}}"));
    send_text_frame(connection, view_buffer(&message));
}

void request_ruling(const Room *room, Question *question, LongPoll poll) {
    if (!question->ranking) {
        poll.next = question->long_polls;
        question->long_polls = memcpy(allocate_zeroed(sizeof poll), &poll, sizeof poll);
        return;
    }
    message.length = 0;
    append_format(&message, "{\"room_id\":\"%s\",\"cutoff_us\":%" PRId64 ",%.*s,\"ranking\":[", room->id,
                  question->window_us, FORMAT_ARGUMENTS(question->summary));
    append_ranking_page(&message, question, poll.offset, poll.limit);
    append_slice(&message, SLICE("]}"));
    send_response(poll.connection, "200 OK", view_buffer(&message));
}

static void build_ruling(Room *room, Question *question) {
    question->ranking = allocate_zeroed(question->seat_count * sizeof(Answer *));
    for (size_t index = 0; index < question->seat_count; index++)
        if (question->answers[index].state == ANSWERED && !question->answers[index].refusal_reason)
            question->ranking[question->ranked_count++] = &question->answers[index];
    qsort_r(question->ranking, question->ranked_count, sizeof(Answer *), compare_answers, room);
    Slice winner = SLICE("null");
    for (size_t index = question->ranked_count; index-- > 0;) {
        question->ranking[index]->rank = index + 1;
        if (can_win(question, question->ranking[index]))
            winner = question->ranking[index]->player_id;
    }
    message.length = 0;
    append_format(&message, "%s:%zu:", room->id, question->number);
    append_ranking_page(&message, question, 0, question->ranked_count);
    uint64_t digest[SHA256_DIGEST_LENGTH / sizeof(uint64_t)];
    SHA256((unsigned char *)message.data, message.length, (unsigned char *)digest);
    append_format(&question->summary,
                  "\"question\":%zu,\"winner\":%.*s,\"ranked_count\":%zu,"
                  "\"digest\":\"%016" PRIx64 "%016" PRIx64 "%016" PRIx64 "%016" PRIx64 "\"",
                  question->number, FORMAT_ARGUMENTS(winner), question->ranked_count, digest[0], digest[1], digest[2],
                  digest[3]);
    append_format(&question->ruling_prefix, "{\"type\":\"ruling\",%.*s,\"top\":[", FORMAT_ARGUMENTS(question->summary));
    for (size_t index = 0; index < question->ranked_count && index < TOP_COUNT; index++) {
        append_ranking_entry(&question->ruling_prefix, question->ranking[index], index == 0);
        append_slice(&question->ruling_prefix, SLICE("}"));
    }
    append_slice(&question->ruling_prefix, SLICE("],\"you\":"));
}

static void close_question(Room *room, Question *question) {
    build_ruling(room, question);
    for (size_t index = 0; index < question->seat_count; index++) {
        room->seats[index].is_away = question->answers[index].state == UNDECIDED;
        if (room->seats[index].connection && find_eligible_answer(question, index))
            send_ruling_frame(room->seats[index].connection, question, &question->answers[index]);
    }
    for (LongPoll *poll; (poll = question->long_polls); free(poll)) {
        question->long_polls = poll->next;
        request_ruling(room, question, *poll);
    }
}

static void complete_answer(Room *room, Question *question, Answer *answer, AnswerState state) {
    if (!answer || answer->state != UNDECIDED || question->ranking)
        return;
    answer->state = state;
    if (answer->is_awaited && --question->awaited_count == 0)
        close_question(room, question);
}

static const char *find_binding_refusal(const Question *question, int64_t reaction_us) {
    int64_t round_trip_us = read_clock_us() - question->opened_at_us;
    if (reaction_us > round_trip_us + TOLERANCE_US + round_trip_us / 1000)
        return "exceeds_round_trip";
    if (reaction_us > question->window_us)
        return "window_expired";
    return reaction_us < question->min_reaction_us ? "false_start" : NULL;
}

static void handle_answer(Connection *connection, Slice frame) {
    size_t number = parse_integer(FIND_FIELD(frame, "question"), 0);
    int64_t reaction_us = parse_integer(FIND_FIELD(frame, "reaction_us"), 0);
    Question *question = find_question(connection->room, number);
    Answer *answer = find_eligible_answer(question, connection->seat_index);
    const char *reason;
    if (!answer) {
        reason = question ? "not_eligible" : "invalid_stamp";
    } else if (answer->state == ANSWERED) {
        reason = reaction_us == answer->reaction_us ? answer->refusal_reason : "conflicting_retry";
    } else if (answer->state == PASSED) {
        reason = "already_passed";
    } else if (question->ranking) {
        reason = "late";
    } else {
        answer->reaction_us = reaction_us;
        answer->choice = copy_slice(FIND_FIELD(frame, "choice"));
        reason = answer->refusal_reason = find_binding_refusal(question, reaction_us);
    }
    message.length = 0;
    if (reason) {
        append_format(&message, "{\"type\":\"refusal\",\"question\":%zu,\"reason\":\"%s\",\"detail\":\"\"}", number,
                      reason);
    } else {
        append_slice(&message, SLICE("{\"type\":\"receipt\",\"question\":"));
        append_integer(&message, number);
        append_slice(&message, SLICE(",\"reaction_us\":"));
        append_integer(&message, reaction_us);
        append_slice(&message, SLICE("}"));
    }
    send_text_frame(connection, view_buffer(&message));
    complete_answer(connection->room, question, answer, ANSWERED);
}

// A token is "<room index>.<seat index>".
static void handle_join(Connection *connection, Slice frame) {
    Slice token = FIND_FIELD(frame, "token");
    char token_text[48];
    size_t room_index, seat_index;
    snprintf(token_text, sizeof token_text, "%.*s", (int)token.length, token.data ? token.data : "");
    Room *room = sscanf(token_text, "\"%zu.%zu", &room_index, &seat_index) == 2 ? find_room(room_index) : NULL;
    if (!room || seat_index >= room->seat_count) {
        send_text_frame(connection,
                        SLICE("{\"type\":\"error\",\"code\":\"invalid_token\",\"detail\":\"unknown token\"}"));
        return;
    }
    connection->room = room;
    connection->seat_index = seat_index;
    room->seats[seat_index].connection = connection;
    message.length = 0;
    append_format(&message, "{\"type\":\"welcome\",\"room_id\":\"%s\",\"player_id\":%.*s,\"endpoints\":[\"%s\"]}",
                  room->id, FORMAT_ARGUMENTS(room->seats[seat_index].player_id), endpoint_url);
    send_text_frame(connection, view_buffer(&message));
    send_text_frame(connection, view_buffer(&ping_frame));
    Question *latest = find_question(room, room->question_count);
    Question *closed = latest && !latest->ranking ? find_question(room, latest->number - 1) : latest;
    if (find_eligible_answer(closed, seat_index))
        send_ruling_frame(connection, closed, &closed->answers[seat_index]);
    if (latest != closed && find_eligible_answer(latest, seat_index))
        send_text_frame(connection, view_buffer(&latest->prompt_frame));
}

static void pass_question(Connection *connection, size_t number) {
    Question *question = find_question(connection->room, number);
    complete_answer(connection->room, question, find_eligible_answer(question, connection->seat_index), PASSED);
}

void handle_player_frame(Connection *connection, Slice frame) {
    Slice type = FIND_FIELD(frame, "type");
    if (!connection->room) {
        handle_join(connection, frame);
        return;
    }
    connection->room->seats[connection->seat_index].is_away = false;
    if (are_equal(type, SLICE("\"answer\"")))
        handle_answer(connection, frame);
    else if (are_equal(type, SLICE("\"pass\"")))
        pass_question(connection, parse_integer(FIND_FIELD(frame, "question"), 0));
}

void release_seat(Connection *connection) {
    Room *room = connection->room;
    if (!room || room->seats[connection->seat_index].connection != connection)
        return;
    room->seats[connection->seat_index].connection = NULL;
    pass_question(connection, room->question_count);
}

void run_timers(int64_t ping_interval_ms) {
    static int64_t last_tick;
    int64_t now_us = read_clock_us(), tick = now_us / (1000 * TIMER_PERIOD_MS);
    if (tick == last_tick)
        return;
    ping_frame.length = 0;
    append_format(&ping_frame, "{\"type\":\"ping\",\"id\":%" PRId64 ",\"next_ms\":%" PRId64 "}", tick % 1000000,
                  ping_interval_ms);
    // Each seat is pinged at one tick in `tick_count`, which spreads the pings evenly over the interval.
    size_t tick_count = ping_interval_ms / TIMER_PERIOD_MS;
    for (size_t room_index = 0; room_index < room_count; room_index++) {
        Room *room = rooms[room_index];
        for (int64_t due_tick = last_tick + 1; due_tick <= tick; due_tick++)
            for (size_t index = (due_tick + 61 * room_index) % tick_count; index < room->seat_count;
                 index += tick_count)
                if (room->seats[index].connection)
                    send_text_frame(room->seats[index].connection, view_buffer(&ping_frame));
        Question *question = find_question(room, room->question_count);
        if (question && !question->ranking && now_us > question->opened_at_us + question->window_us + ALLOWANCE_US)
            close_question(room, question);
    }
    last_tick = tick;
}
