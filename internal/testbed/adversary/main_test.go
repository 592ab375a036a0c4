package adversary_test

import (
	"testing"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

func TestMain(m *testing.M) { testutil.RunAtLowPriority(m) }
