// Rooms, questions and the player protocol. Everything stays in memory until the process exits.
#pragma once

#include "connection.h"

typedef struct {
    Slice player_id;        // Raw JSON string.
    Connection *connection; // The newest connection, or NULL if the player is not seated.
    bool is_away;           // Missed a deadline and has sent no frame since.
} Seat;

typedef enum { NOT_ELIGIBLE, UNDECIDED, PASSED, ANSWERED } AnswerState;

typedef struct {
    AnswerState state;
    bool is_awaited;
    uint32_t rank; // 0 unless ranked.
    int64_t reaction_us;
    const char *refusal_reason; // NULL for an accepted answer.
    Slice player_id;
    Slice choice; // Raw JSON string, or absent.
} Answer;

typedef struct LongPoll {
    Connection *connection;
    size_t offset, limit;
    struct LongPoll *next;
} LongPoll;

typedef struct {
    size_t number;
    int64_t opened_at_us, window_us, min_reaction_us;
    Slice correct_choices; // Raw JSON array, or absent.
    Buffer prompt_frame;
    Answer *answers; // Indexed by seat; seats from `seat_count` on were created after the question opened.
    size_t seat_count, awaited_count;
    LongPoll *long_polls;
    Answer **ranking; // NULL while the question is open.
    size_t ranked_count;
    Buffer summary;       // The JSON fields shared by the ruling frame and the ruling response.
    Buffer ruling_prefix; // The ruling frame up to the value of `you`.
} Question;

typedef struct Room {
    char id[32];
    Seat *seats;
    size_t seat_count;
    Question *questions;
    size_t question_count;
} Room;

// The node ID and WebSocket URL of this process.
extern char node_id[8], endpoint_url[64];

Room *create_room(void);
// Both return NULL for an unknown index or number.
Room *find_room(size_t room_index);
Question *find_question(const Room *room, size_t number);
// Returns the new seat's index.
size_t add_seat(Room *room, Slice player_id);
void open_question(Room *room, Slice body);
// Responds with a page of the ruling, as soon as `question` is closed.
void request_ruling(const Room *room, Question *question, LongPoll poll);
void handle_player_frame(Connection *connection, Slice frame);
void release_seat(Connection *connection);
// Sends the pings that are due and closes the questions whose deadline has passed.
void run_timers(int64_t ping_interval_ms);
