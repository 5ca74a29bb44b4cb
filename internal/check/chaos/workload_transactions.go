package chaos

import (
	"bytes"
	"context"
	"errors"
	"strconv"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// Each transaction has the effect and the result of one command, so the history needs no model of its own for them.

// intermediateValue is in a register only within a transaction. decodeReply rejects it.
const intermediateValue = "intermediate"

var errWatchFailed = errors.Join(client.ErrNotExecuted, errors.New("EXEC returned nil"))

// sendOperation sends every second operation through a gateway as a transaction.
func (w *workload) sendOperation(ctx context.Context, operation *history.Operation) (resp.Reply, error) {
	if w.selectSender != nil {
		return w.selectSender()(ctx, operation)
	}
	if !w.session.options.UsesGateways {
		return w.client.Execute(ctx, formatCommand(operation)...)
	}
	isTransaction := w.gateways.callCount.Add(1)%2 == 0
	return w.gateways.runCall(ctx, func(ctx context.Context, connection *respconn.Conn) (resp.Reply, error) {
		key, value := operation.Key, strconv.FormatInt(operation.Argument, 10)
		switch {
		case !isTransaction:
			return connection.Execute(ctx, formatCommand(operation)...)
		case operation.Command == history.Swap:
			return executeTransaction(ctx, connection, []string{"GET", key}, []string{"SET", key, intermediateValue}, []string{"SET", key, value})
		case operation.Command == history.CompareAndSwap:
			return swapWatchedKey(ctx, connection, key, strconv.FormatInt(operation.Expected, 10), value)
		}
		return executeTransaction(ctx, connection, formatCommand(operation))
	})
}

// executeTransaction returns the reply to the first of commands.
func executeTransaction(ctx context.Context, connection *respconn.Conn, commands ...[]string) (resp.Reply, error) {
	isRefused := false
	for _, command := range append([][]string{{"MULTI"}}, commands...) {
		reply, err := connection.Execute(ctx, command...)
		if err != nil {
			return resp.Reply{}, errors.Join(client.ErrNotExecuted, err)
		}
		isRefused = isRefused || reply.Kind == resp.KindError && routing.ClassifyError(reply.Bytes) == routing.Refused
	}
	switch reply, err := connection.Execute(ctx, "EXEC"); {
	case err == nil && isRefused && bytes.HasPrefix(reply.Bytes, []byte("EXECABORT ")):
		return resp.Reply{}, errors.Join(client.ErrNotExecuted, errors.New("a queued command was refused"))
	case err != nil || reply.Kind == resp.KindError:
		return reply, err
	case reply.Kind == resp.KindNull:
		return reply, errWatchFailed
	default:
		return reply.PopElement(), nil
	}
}

// swapWatchedKey returns the value that it has read before the transaction. After a watch that passed falsely, that is not the replaced one.
func swapWatchedKey(ctx context.Context, connection *respconn.Conn, key, expected, value string) (resp.Reply, error) {
	previous, err := connection.Execute(ctx, "WATCH", key)
	if err == nil && previous.Kind != resp.KindError {
		previous, err = connection.Execute(ctx, "GET", key)
	}
	previous.Bytes = append([]byte(nil), previous.Bytes...)
	if err == nil && string(previous.Bytes) == expected {
		if reply, err := executeTransaction(ctx, connection, []string{"SET", key, value}); err != nil || reply.Kind == resp.KindError {
			return reply, err
		}
	} else if err == nil {
		_, err = connection.Execute(ctx, "UNWATCH")
	}
	if err != nil {
		err = errors.Join(client.ErrNotExecuted, err)
	}
	return previous, err
}
