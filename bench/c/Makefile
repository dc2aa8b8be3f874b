CFLAGS = -std=c17 -D_GNU_SOURCE -O2 -flto -Wall -Wextra -Wshadow -Werror

epoll-server: $(wildcard *.c *.h) Makefile
	$(CC) $(CFLAGS) -o $@ $(filter %.c,$^) -lcrypto
