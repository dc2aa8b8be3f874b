CFLAGS = -O2 -Wall -Wextra -Werror

all: server client
