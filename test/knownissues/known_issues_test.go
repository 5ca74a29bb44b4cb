// Package knownissues shows the issues of docs/known-issues.md on real processes. Its tests are expected
// to fail, take minutes and need root, so they run only with LEASEKV_TEST_KNOWN_ISSUES=1.
package knownissues

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

// exitViolation is the exit status of a script that has seen its bug.
const exitViolation = 1

const maxAttemptCount = 4

type knownIssue struct {
	// script names a file of testdata, and variant one of its scenarios.
	script, variant string
	// isRace is true if several runs in a row can miss the trigger.
	isRace bool
	// lacksIdentityFile runs the machines without one.
	lacksIdentityFile bool
}

func TestKnownIssuesStillFail(t *testing.T) {
	if os.Getenv("LEASEKV_TEST_KNOWN_ISSUES") == "" {
		t.Skip("set LEASEKV_TEST_KNOWN_ISSUES=1")
	}
	for _, issue := range knownIssues {
		t.Run(issue.script+"/"+issue.variant, func(t *testing.T) {
			t.Parallel()
			output, exitCode := runScript(t, issue)
			// A busy host can disturb any setup or trigger, and one violation shows that the bug remains.
			for attemptCount := 1; (exitCode > exitViolation || exitCode == 0 && !issue.isRace) && attemptCount < maxAttemptCount; attemptCount++ {
				output, exitCode = runScript(t, issue)
			}
			switch {
			case exitCode == exitViolation:
				t.Logf("expected failure:\n%s", output)
			case exitCode != 0:
				t.Errorf("the script could not be set up:\n%s", output)
			case issue.isRace:
				t.Skipf("this run missed the trigger:\n%s", output)
			default:
				t.Errorf("expected a violation; if the bug is fixed, remove it from knownIssues and from docs/known-issues.md:\n%s", output)
			}
		})
	}
}

func runScript(t *testing.T, issue knownIssue) (output []byte, exitCode int) {
	const maxNodeCount = 16
	sourceDirectory, err := filepath.Abs("../..")
	require.NoError(t, err)
	// Some scripts mount file systems, which a private mount namespace confines.
	command := exec.Command("unshare", "--mount", "python3", "-B", filepath.Join("testdata", issue.script+".py"),
		testcluster.GetBinary(t), strconv.Itoa(testcluster.ReservePorts(t, maxNodeCount)), "--variant", issue.variant)
	command.Env = append(command.Environ(), "LEASEKV_SOURCE="+sourceDirectory, testcluster.FormatStateVariable(t))
	if issue.lacksIdentityFile {
		command.Env = append(command.Env, "LEASEKV_IDENTITY_DIR=none")
	}
	output, err = command.CombinedOutput()
	require.NotNil(t, command.ProcessState, "start the script: %v", err)
	// The interpreter also exits with status 1 after an error, but then prints no result line.
	require.Regexp(t, `(?m)^(FAIL|PASS|SETUP-FAILURE) `+issue.script, string(output))
	return output, command.ProcessState.ExitCode()
}
