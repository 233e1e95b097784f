package bench

import (
	"context"
	"iter"
	"time"
)

// Session runs phases on one set of files, so that its caller can act on the store and measure it between them.
// Each phase is an open loop, and checks every answer as Run does.
type Session struct {
	mix artifactMix
	// batch holds the files of the last SaveFiles.
	batch []file
}

// NewSession returns a Session for parameters.Seed. Count and Size are those of the artifacts workload.
func NewSession(store Store, parameters Parameters) *Session {
	return &Session{mix: artifactMix{run: newRun(store, generatePrefix("session"), parameters)}}
}

// SaveFiles saves count new files of size bytes, rate in each second.
func (s *Session) SaveFiles(ctx context.Context, count int, size int64, rate float64) (Report, error) {
	var saved fileQueue
	report, err := s.runEvenly(ctx, count, rate, func(int) operation {
		return operation{class: newClass, action: enqueueAfter(saveFile, &saved), file: s.mix.newFile(size)}
	})
	s.batch = saved.files
	return report, err
}

// ReadFiles reads each file of the last SaveFiles once, in a random order.
func (s *Session) ReadFiles(ctx context.Context, rate float64) (Report, error) {
	order := s.mix.random.Perm(len(s.batch))
	return s.runEvenly(ctx, len(order), rate, func(index int) operation {
		return operation{class: "read", action: readFile, file: s.batch[order[index]]}
	})
}

// SaveDuplicates saves each file of the last SaveFiles at a second path.
func (s *Session) SaveDuplicates(ctx context.Context, rate float64) (Report, error) {
	save := enqueueAfter(saveFile, &s.mix.stored)
	return s.runEvenly(ctx, len(s.batch), rate, func(index int) operation {
		return operation{class: duplicateClass, action: save, file: s.mix.newDuplicate(s.batch[index])}
	})
}

// PreloadArtifacts saves the files that RunArtifacts needs.
func (s *Session) PreloadArtifacts(ctx context.Context) error { return s.mix.preloadFiles(ctx) }

// RunArtifacts runs the artifacts workload with rate saves in each second.
func (s *Session) RunArtifacts(ctx context.Context, rate float64, duration time.Duration) (Report, error) {
	s.mix.Rate, s.mix.Duration = rate, duration
	return s.runPhase(ctx, s.mix.scheduleOperations())
}

// VerifyFiles ends the session. It reads back all duplicates and artifacts, and checks a sample of the deleted ones.
func (s *Session) VerifyFiles(ctx context.Context) error {
	s.mix.releaseFiles()
	s.mix.KeepsFiles = true
	return s.mix.verifyFiles(ctx)
}

func (s *Session) runEvenly(ctx context.Context, count int, rate float64, build func(int) operation) (Report, error) {
	return s.runPhase(ctx, generateOperations(count, func(index int) operation {
		o := build(index)
		o.offset = time.Duration(float64(index) / rate * float64(time.Second))
		return o
	}))
}

func (s *Session) runPhase(ctx context.Context, operations iter.Seq[operation]) (Report, error) {
	s.mix.report = Report{}
	err := s.mix.runOpenLoop(ctx, operations)
	return s.mix.report, err
}
