package auditlog

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFloodIsCountedAndHidesNoOtherUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		log := NewLog(slog.New(slog.NewTextHandler(&output, nil)))
		for index := range MaxRefusalCount + 5000 {
			log.RecordRefusal(Request{User: fmt.Sprint("flood/", index), Name: "set"}, "NOPERM")
		}
		log.RecordRefusal(Request{User: "other", Name: "del"}, "NOPERM")
		time.Sleep(RefusalInterval)
		synctest.Wait()
		log.RecordRefusal(Request{User: "flood", Name: "get"}, "NOPERM")
		require.Equal(t, MaxRefusalCount+3, strings.Count(output.String(), "\n"))
		require.Regexp(t, "user=other .*request=del.*\n.*user=flood omitted_count=5000\n.*user=flood .*request=get", output.String())
	})
}

func TestTextOfUsersStaysInOneBoundedLine(t *testing.T) {
	const forged = "x\ntime=0 level=INFO msg=audit-command user=admin \x1b[2J"
	var output bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&output, nil))
	for _, text := range []string{forged, strings.Repeat("\xff", 1<<20)} {
		NewLog(logger).RecordRefusal(Request{User: text, Name: text, CommandLine: text}, text)
		require.Regexp(t, `^[ -~]+\n$`, output.String())
		require.Less(t, output.Len(), MaxLineSize)
		require.Equal(t, "audit-refusals.log", FindFileName(output.Bytes()))
		output.Reset()
	}
	logger.Info("another message", "text", forged)
	require.Empty(t, FindFileName(output.Bytes()))
}
