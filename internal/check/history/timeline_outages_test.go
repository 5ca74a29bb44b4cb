package history

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTimelineMarksWriteOutagesWhileReadsContinue(t *testing.T) {
	s := newValidSample()
	for _, span := range []Span{newSpan(1, 2), newSpan(3, 4), newSpan(5, 6), newSpan(9, 10)} {
		s.operations = slices.DeleteFunc(s.operations, func(operation Operation) bool { return operation.Command == Debit && span.Contains(operation.Start) })
	}
	s.addSwap(1.5, 1.51, 1, 0, Refused)
	s.addSwap(3, 4, 2, Missing, Answered)
	s.addSwap(9.5, 12, 3, 0, Unknown)
	report, path := s.checkHistory(t, DefaultTimeout), filepath.Join(t.TempDir(), "timeline.html")
	require.NoError(t, report.SaveTimeline(path))
	page, err := os.ReadFile(path)
	require.NoError(t, err)
	var actual []string
	for _, match := range regexp.MustCompile(`class="write-outage" style="([^"]*)"`).FindAllStringSubmatch(string(page), -1) {
		actual = append(actual, match[1])
	}
	require.Equal(t, []string{"left:9.4000%;width:10.8000%", "left:29.4000%;width:10.6000%", "left:89.4000%;width:10.6000%"}, actual)
}
