package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServiceAnswersReadsFromSharedMemory(t *testing.T) {
	readCount := 0
	for seed := range uint64(10) {
		result := Run(seed+1, Options{UsesService: true})
		require.Nil(t, result.Violation)
		readCount += result.Paths[pathSharedRead]
	}
	require.Greater(t, readCount, 10_000)
}
