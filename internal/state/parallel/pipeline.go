package parallel

import "sync/atomic"

// maxPipelineItems bounds the items between the first and the last stage of RunPipeline.
const maxPipelineItems = 16

// RunPipeline passes each item that produce yields through transform, and the results to consume in the order of the items.
// produce and each call of transform run on goroutines of their own, which have ended when it returns. After the first
// error of consume, which it returns, yield returns false.
func RunPipeline[I, O any](produce func(yield func(I) bool), transform func(I) O, consume func(O) error) (err error) {
	pending := make(chan chan O, maxPipelineItems)
	var hasFailed atomic.Bool
	go func() {
		defer close(pending)
		produce(func(item I) bool {
			result := make(chan O, 1)
			pending <- result
			go func() { result <- transform(item) }()
			return !hasFailed.Load()
		})
	}()
	for result := range pending {
		if output := <-result; err == nil {
			err = consume(output)
			hasFailed.Store(err != nil)
		}
	}
	return err
}
