// Byte slices, growable buffers and a non-allocating JSON scanner.
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// A view of bytes owned elsewhere. `data == NULL` means absent.
typedef struct {
    const char *data;
    size_t length;
} Slice;

typedef struct {
    char *data;
    size_t length;
    size_t capacity;
} Buffer;

#define SLICE(literal) ((Slice){literal, sizeof(literal) - 1})
// The two arguments of a "%.*s" conversion, for a Slice or a Buffer.
#define FORMAT_ARGUMENTS(text) (int)(text).length, (text).data

// Like realloc, but exits when memory is exhausted.
void *reallocate_memory(void *memory, size_t size);
void *allocate_zeroed(size_t size);

Slice view_buffer(const Buffer *buffer);
Slice copy_slice(Slice slice);
bool are_equal(Slice left, Slice right);
void append_slice(Buffer *buffer, Slice slice);
void append_integer(Buffer *buffer, uint64_t value);
void append_format(Buffer *buffer, const char *format, ...) __attribute__((format(printf, 2, 3)));

// The scanner returns values as raw JSON text: a string keeps its quotes and escapes. It does not validate.
Slice find_json_field(Slice object, Slice quoted_name);
// Returns the next value of an array or object and advances `container`, which starts at the opening bracket.
Slice take_json_value(Slice *container);
// Returns the leading decimal digits of `text` (at most 16), or `default_value` if there are none.
int64_t parse_integer(Slice text, int64_t default_value);

#define FIND_FIELD(object, name) find_json_field(object, SLICE("\"" name "\""))
