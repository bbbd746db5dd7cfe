"""`serve HOST` answers with its clock. `query HOST` prints clock,EPOCH_MILLIS,OFFSET_MILLIS: what this machine's clock lacks of that one."""

import socket
import struct
import sys
import time

PORT = 5123
EXCHANGE_COUNT = 10
INTERVAL_SECONDS = 3


def serve_clock(connection: socket.socket) -> None:
    while True:
        request, peer = connection.recvfrom(8)
        connection.sendto(request + struct.pack("d", time.time()), peer)


def exchange_times(connection: socket.socket) -> tuple[float, float]:
    """Returns the round trip and the offset in seconds. A response repeats its request, since it may be that of an earlier one."""
    connection.send(struct.pack("d", time.time()))
    send_time, server_time = struct.unpack("dd", connection.recv(16))
    receive_time = time.time()
    return receive_time - send_time, server_time - (send_time + receive_time) / 2


def print_offsets(connection: socket.socket) -> None:
    connection.settimeout(1)
    while True:
        try:
            _, offset = min(exchange_times(connection) for _ in range(EXCHANGE_COUNT))
            print(f"clock,{round(time.time() * 1000)},{round(offset * 1000)}", flush=True)
        except OSError:
            pass  # The server has not started, or is cut off.
        time.sleep(INTERVAL_SECONDS)


def main() -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as connection:
        if sys.argv[1] == "serve":
            connection.bind((sys.argv[2], PORT))
            serve_clock(connection)
        else:
            connection.connect((sys.argv[2], PORT))
            print_offsets(connection)


if __name__ == "__main__":
    main()
