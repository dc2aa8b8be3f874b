package floor;

final class Connection {
    /** The capacity holds a receipt and a ruling, so that a burst allocates nothing. */
    final Bytes output = new Bytes(1024);
    /** An incomplete message, or null. */
    Bytes input;

    boolean isClosed, isWebSocket, isFlushQueued, isWriteBlocked;
    Connection nextToFlush;
    Room room;
    int seatIndex;
    int descriptor;
}
