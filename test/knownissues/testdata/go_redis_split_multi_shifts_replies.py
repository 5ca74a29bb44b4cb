"""After a refused transaction, a GET of go-redis 9.21 must get its own reply.

The connection delivers each write 100 ms after the previous one, and WriteBufferSize ends the first directly behind MULTI.
Control: the buffer has one more byte. The program is a module of its own, because go-redis 9.24 discards that connection.
"""

import subprocess

from harness import HOST, Cluster, SetupError, Trial, ViolationError, run_check

MULTI_SIZE = len("*1\r\n$5\r\nmulti\r\n")
GO_PROGRAM = """
package main

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"
)

type pacedConnection struct {
	net.Conn
	writes chan []byte
}

func (c pacedConnection) Write(data []byte) (int, error) {
	c.writes <- bytes.Clone(data)
	return len(data), nil
}

func dialPaced(_ context.Context, network, address string) (net.Conn, error) {
	socket, err := net.Dial(network, address)
	writes := make(chan []byte, 100)
	go func() {
		for data := range writes {
			socket.Write(data)
			time.Sleep(100 * time.Millisecond)
		}
	}()
	return pacedConnection{socket, writes}, err
}

func main() {
	bufferSize, _ := strconv.Atoi(os.Args[2])
	ctx, client := context.Background(), redis.NewClient(&redis.Options{Addr: os.Args[1], Dialer: dialPaced, WriteBufferSize: bufferSize})
	client.TxPipelined(ctx, func(pipeline redis.Pipeliner) error { return pipeline.Set(ctx, "card", 1, 0).Err() })
	fmt.Print(client.Get(ctx, "card"))
}
"""


def check_reply(trial: Trial) -> str:
    (trial.directory / "main.go").write_text(GO_PROGRAM)
    for arguments in (["mod", "init", "program"], ["get", "github.com/redis/go-redis/v9@v9.21.0"], ["build", "-buildvcs=false", "main.go"]):
        result = subprocess.run(["go", *arguments], cwd=trial.directory, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise SetupError(f"go {arguments} failed: {result.stderr}")
    cluster = Cluster(trial)
    cluster.initialize_nodes()
    cluster.require_reply("OK", "SET", "card", "100")
    buffer_size = MULTI_SIZE + trial.is_control
    reply = subprocess.check_output([trial.directory / "main", f"{HOST}:{cluster.get_port(1)}", str(buffer_size)], text=True, timeout=60)
    description = f"expected 'get card: 100', actual {reply!r}"
    if reply != "get card: 100":
        raise ViolationError(description)
    return description


if __name__ == "__main__":
    run_check(__doc__, {"default": check_reply})
