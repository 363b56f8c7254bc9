package health

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLevelOfAReason(t *testing.T) {
	cause := errors.New("cause")
	marked := MarkError(Serving, cause)
	require.EqualError(t, marked, "cause")
	require.ErrorIs(t, marked, cause)

	require.Equal(t, Ready, GetLevel(MarkError(Hung, nil)))
	require.Equal(t, CatchingUp, GetLevel(cause))
	require.Equal(t, Serving, GetLevel(fmt.Errorf("%w (%w)", errors.New("detail"), marked)))
	require.Equal(t, Hung, GetLevel(MarkError(Hung, marked)))
}
