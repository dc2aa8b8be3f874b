#include "text.h"

#include <ctype.h>
#include <err.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

void *reallocate_memory(void *memory, size_t size) {
    void *result = realloc(memory, size ? size : 1);
    if (!result)
        err(1, "cannot allocate size=%zu", size);
    return result;
}

void *allocate_zeroed(size_t size) {
    return memset(reallocate_memory(NULL, size), 0, size);
}

Slice view_buffer(const Buffer *buffer) {
    return (Slice){buffer->data, buffer->length};
}

Slice copy_slice(Slice slice) {
    if (!slice.data)
        return slice;
    return (Slice){memcpy(reallocate_memory(NULL, slice.length), slice.data, slice.length), slice.length};
}

bool are_equal(Slice left, Slice right) {
    return left.length == right.length && (left.length == 0 || memcmp(left.data, right.data, left.length) == 0);
}

void append_slice(Buffer *buffer, Slice slice) {
    if (slice.length == 0)
        return;
    if (buffer->length + slice.length > buffer->capacity) {
        buffer->capacity = 2 * (buffer->length + slice.length);
        buffer->data = reallocate_memory(buffer->data, buffer->capacity);
    }
    memcpy(buffer->data + buffer->length, slice.data, slice.length);
    buffer->length += slice.length;
}

void append_integer(Buffer *buffer, uint64_t value) {
    char digits[20];
    size_t start = sizeof digits;
    do {
        digits[--start] = '0' + value % 10;
        value /= 10;
    } while (value);
    append_slice(buffer, (Slice){digits + start, sizeof digits - start});
}

void append_format(Buffer *buffer, const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    char *text;
    int length = vasprintf(&text, format, arguments);
    va_end(arguments);
    if (length < 0)
        err(1, "cannot format %s", format);
    append_slice(buffer, (Slice){text, length});
    free(text);
}

Slice take_json_value(Slice *container) {
    // The first byte is the opening bracket, or the separator that ended the previous value.
    if (container->length < 2 || !strchr("{[,:", container->data[0]))
        return (Slice){0};
    const char *start = container->data + 1, *limit = container->data + container->length;
    while (start < limit && isspace((unsigned char)*start))
        start++;
    const char *end = start;
    int depth = 0;
    for (bool in_string = false; end < limit; end++) {
        if (*end == '"')
            in_string = !in_string;
        else if (in_string)
            end += *end == '\\' && end + 1 < limit;
        else if (*end == '{' || *end == '[')
            depth++;
        else if ((*end == '}' || *end == ']') && depth-- == 0)
            break;
        else if ((*end == ',' || *end == ':') && depth == 0)
            break;
    }
    *container = (Slice){end, limit - end};
    while (end > start && isspace((unsigned char)end[-1]))
        end--;
    return end > start ? (Slice){start, end - start} : (Slice){0};
}

Slice find_json_field(Slice object, Slice quoted_name) {
    for (Slice name; (name = take_json_value(&object)).data;) {
        Slice value = take_json_value(&object);
        if (are_equal(name, quoted_name))
            return are_equal(value, SLICE("null")) ? (Slice){0} : value;
    }
    return (Slice){0};
}

int64_t parse_integer(Slice text, int64_t default_value) {
    int64_t value = 0;
    size_t index = 0;
    for (; index < text.length && index < 16 && isdigit((unsigned char)text.data[index]); index++)
        value = 10 * value + (text.data[index] - '0');
    return index ? value : default_value;
}
