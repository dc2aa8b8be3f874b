# Inline concatenation avoids the linkage of an invokedynamic call site during a burst.
classes/floor/FloorServer.class: $(wildcard src/floor/*.java)
	"$$(../../bin/fairbuzz --print-java-home)/bin/javac" -Xlint:all -Werror -XDstringConcat=inline -d classes $^
