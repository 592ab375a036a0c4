package feed

import "github.com/pelham-grid/gonogo/internal/base/codec"

// NameRequest asks a station for Report.Name. A centre sends it while a station has a fleet file that the centre has not had.
// An earlier build drops it.
type NameRequest struct{}

func (*NameRequest) getKind() byte { return kindNameRequest }

func (*NameRequest) codeFields(*codec.Coder) {}
