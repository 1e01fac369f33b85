package flood

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/panics"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

var (
	seed           = flag.Uint64("seed", 1, "seed of the generated messages")
	floodDuration  = flag.Duration("flood-duration", 2*time.Second, "length of each flood")
	variantCount   = flag.Int("variants", 12, "messages to try for each field of a request")
	responseWindow = flag.Duration("response-window", 20*time.Millisecond, "how long the trial of a message waits for responses")
	isExhaustive   = flag.Bool("exhaustive", false, "flood with each field by itself, instead of all fields at once")
)

const (
	// keptVariantCount is the number of messages of each field that a flood repeats, for each way to rank them.
	keptVariantCount = 2
	// A message may cause allocations of allocationFactor times its size, and allocationAllowanceBytes.
	allocationFactor         = 16
	allocationAllowanceBytes = 128 << 20

	// On each manager, a flood has this many long-lived and short-lived streams.
	longLivedStreamCount  = 24
	shortLivedStreamCount = 2
	shortStreamLifetime   = 40 * time.Millisecond
	// Each stream sends up to burstMessages every sendInterval, and stops after its part of maxFloodBytes.
	burstMessages = 32
	sendInterval  = 10 * time.Millisecond
	maxFloodBytes = 512 << 20
	// silentStreamCount streams send nothing after the greeting. maxKeyStreams of them may stay open.
	silentStreamCount = 1200
	maxKeyStreams     = 1024
)

// channelSchemas holds the messages of each channel, from the dialer and from the manager.
var channelSchemas = map[transport.Channel]struct{ request, response proto.Message }{
	transport.ChannelClient:  {&api.ClientRequest{}, &api.ClientResponse{}},
	transport.ChannelWorker:  {&workerpb.WorkerRequest{}, &workerpb.WorkerResponse{}},
	transport.ChannelPeer:    {&peerpb.PeerMessage{}, &peerpb.PeerMessage{}},
	transport.ChannelSync:    {&peerpb.PeerMessage{}, &peerpb.PeerMessage{}},
	transport.ChannelArchive: {&statepb.SegmentRequest{}, &statepb.SegmentResponse{}},
}

var (
	channels = []transport.Channel{
		transport.ChannelClient, transport.ChannelWorker, transport.ChannelPeer, transport.ChannelSync, transport.ChannelArchive,
	}
	// admittedChannels holds the channels on which each kind of key is admitted.
	admittedChannels = map[string][]transport.Channel{
		"viewer": channels[:1], "scaler": channels[:1], "deployer": channels[:1], "administrator": channels[:1],
		"backup": channels[:1], "token": channels[:1], "worker": channels[1:2], "removed": channels[1:2], "manager": channels[2:],
		"unknown": nil,
	}
)

func listFields(message proto.Message) (fields []protoreflect.FieldDescriptor) {
	descriptors := message.ProtoReflect().Descriptor().Fields()
	for index := range descriptors.Len() {
		fields = append(fields, descriptors.Get(index))
	}
	return fields
}

// flooder sends the messages of one key on one channel.
type flooder struct {
	*observer
	channel transport.Channel
	key     *certificate.PrivateKey
	// sentBytes counts toward maxFloodBytes.
	sentBytes atomic.Int64
}

// variant is a generated message, with what one copy of it has caused.
type variant struct {
	message        rawMessage
	responseBytes  int
	allocatedBytes int
	hasEndedStream bool
}

// tryMessage sends message to manager index on a stream of its own.
func (f *flooder) tryMessage(index int, message rawMessage) (tried variant) {
	tried.message = message
	var stream transport.Stream
	// A key that has exceeded its share is refused for a while.
	testcluster.WaitUntil(f.t, func() (err error) {
		stream, err = f.dialManager(f.t.Context(), index, f.channel, f.key)
		return err
	})
	allocatedBefore := readMetric("/gc/heap/allocs:bytes")
	stream.Send(&message)
	// A large message needs time to arrive.
	closeTimer := time.AfterFunc(*responseWindow*time.Duration(1+len(message)>>20), stream.Close)
	for response := (rawMessage{}); stream.Receive(&response) == nil; {
		tried.responseBytes += len(response)
	}
	tried.hasEndedStream = closeTimer.Stop()
	tried.allocatedBytes = int(readMetric("/gc/heap/allocs:bytes") - allocatedBefore)
	return tried
}

// selectMessages returns those generated messages with field that have cost a manager most.
func (f *flooder) selectMessages(source *generator, field protoreflect.FieldDescriptor) (selected []rawMessage) {
	var variants []variant
	for number := range *variantCount {
		// A scalar has few interesting values.
		if number > 0 && field.Kind() != protoreflect.MessageKind && field.Kind() != protoreflect.BytesKind {
			break
		}
		index := number % faultyManagerIndex
		tried := f.tryMessage(index, source.generateRequest(field))
		f.checkAllocations(index, field, tried)
		variants = append(variants, tried)
	}
	// The first selected message is one that ends its stream, if there is any.
	if index := slices.IndexFunc(variants, func(tried variant) bool { return tried.hasEndedStream }); index >= 0 && *isExhaustive {
		selected = append(selected, variants[index].message)
	}
	variants = slices.DeleteFunc(variants, func(tried variant) bool { return tried.hasEndedStream })
	for _, getScore := range []func(variant) int{
		func(tried variant) int { return tried.responseBytes },
		func(tried variant) int { return tried.allocatedBytes / (len(tried.message) + 1<<20) },
		func(tried variant) int { return -len(tried.message) },
	} {
		slices.SortStableFunc(variants, func(left, right variant) int { return cmp.Compare(getScore(right), getScore(left)) })
		for _, kept := range variants[:min(len(variants), keptVariantCount)] {
			selected = append(selected, kept.message)
		}
	}
	return selected
}

// checkAllocations repeats a trial that seems too expensive, because the count includes the whole process.
func (f *flooder) checkAllocations(index int, field protoreflect.FieldDescriptor, tried variant) {
	const repeatCount = 3
	limit := allocationFactor*len(tried.message) + allocationAllowanceBytes
	for range repeatCount {
		if tried.allocatedBytes <= limit {
			return
		}
		tried = f.tryMessage(index, tried.message)
	}
	f.reportViolation("allocation", "%d KiB with %s allocate %d MiB", len(tried.message)>>10, field.Name(), tried.allocatedBytes>>20)
}

// sendUntilDone repeats message on stream, and discards the responses, until ctx or the stream ends.
func (f *flooder) sendUntilDone(ctx context.Context, stream transport.Stream, message rawMessage) {
	ctx, cancel := context.WithCancel(ctx)
	defer stream.Close()
	go func() {
		defer cancel()
		for response := (rawMessage{}); stream.Receive(&response) == nil; {
			continue
		}
	}()
	f.repeatMessage(ctx, stream, message)
}

func (f *flooder) repeatMessage(ctx context.Context, stream transport.Stream, message rawMessage) {
	const maxStreamBytes = maxFloodBytes / (longLivedStreamCount * certificate.ManagerCount)
	for streamBytes := 0; ctx.Err() == nil; _ = wait.Sleep(ctx, sendInterval) {
		for count := 0; count < burstMessages && streamBytes < maxStreamBytes && f.sentBytes.Load() < maxFloodBytes; count++ {
			stream.Send(&message)
			streamBytes += len(message)
			f.sentBytes.Add(int64(len(message)))
		}
	}
}

// repeatStreams opens one stream after another to manager index, each for lifetime and with another of messages.
func (f *flooder) repeatStreams(ctx context.Context, index int, lifetime time.Duration, messages []rawMessage, number int) {
	for ; ctx.Err() == nil; number++ {
		stream, err := f.dialManager(ctx, index, f.channel, f.key)
		streamContext, cancel := context.WithTimeout(ctx, lifetime)
		if err == nil {
			f.sendUntilDone(streamContext, stream, messages[number%len(messages)])
		}
		cancel()
		_ = wait.Sleep(ctx, 5*sendInterval)
	}
}

// runFlood repeats messages toward every manager, for floodDuration.
func (f *flooder) runFlood(messages []rawMessage) {
	ctx, cancel := context.WithTimeout(f.t.Context(), *floodDuration)
	defer cancel()
	f.sentBytes.Store(0)
	// On most channels, a new stream replaces the previous one of its key, so each manager gets one kind at a time.
	longLivedCount := 1
	if f.channel == transport.ChannelClient {
		longLivedCount = longLivedStreamCount
	}
	var senders sync.WaitGroup
	for index := range certificate.ManagerCount {
		for number := range longLivedCount {
			senders.Go(func() { f.repeatStreams(ctx, index, *floodDuration/4, messages, index+number*7) })
		}
		for number := range shortLivedStreamCount {
			senders.Go(func() {
				if longLivedCount > 1 || wait.Sleep(ctx, *floodDuration/2) == nil {
					f.repeatStreams(ctx, index, shortStreamLifetime, messages, number*len(messages)/2)
				}
			})
		}
	}
	senders.Wait()
}

// openSilentStreams checks how many streams that send nothing manager 0 keeps open.
func (f *flooder) openSilentStreams() {
	const dialerCount = 8
	ctx, cancel := context.WithCancel(f.t.Context())
	var dialers, readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	var openCount atomic.Int64
	for range dialerCount {
		dialers.Go(func() {
			for range silentStreamCount / dialerCount {
				stream, err := f.dialManager(ctx, 0, f.channel, f.key)
				if err != nil {
					continue
				}
				openCount.Add(1)
				context.AfterFunc(ctx, stream.Close)
				readers.Go(func() {
					defer openCount.Add(-1)
					for response := (rawMessage{}); stream.Receive(&response) == nil; {
						continue
					}
				})
			}
		})
	}
	dialers.Wait()
	if count := openCount.Load(); count > maxKeyStreams {
		f.reportViolation("streams", "%d are open, limit %d", count, maxKeyStreams)
	}
}

func readProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runEpisode names what the observer reports from now on.
func (o *observer) runEpisode(name string, run func()) {
	o.episode.Store(&name)
	startedAt, processorTimeBefore := time.Now(), readProcessorTime()
	run()
	duration := time.Since(startedAt)
	coreCount := float64(readProcessorTime()-processorTimeBefore) / float64(duration)
	o.t.Logf("%s: %.1f s on %.1f cores, worst latencies %v", name, duration.Seconds(), coreCount, o.takeWorstLatencies())
}

// runScenario runs flood beside honest traffic, and then waits for what it has left behind to show.
// The latencies need several cores.
//
//test:alone
func runScenario(t *testing.T, flood func(*observer, *rand.Rand)) {
	panicCount := panics.GetCount()
	o := startObserver(startFixture(t))
	flood(o, rand.New(rand.NewPCG(*seed, 0)))
	o.runEpisode(*o.episode.Load()+", afterwards", func() {
		time.Sleep(pagePause)
		ctx, cancel := context.WithTimeout(t.Context(), latencyLimit)
		defer cancel()
		require.NoError(t, o.relayLogRequest(ctx))
		require.NoError(t, o.readCluster(ctx))
	})
	require.Equal(t, panicCount, panics.GetCount(), "recovered panics")
}

// floodChannel sends the requests of the key with keyName.
func (o *observer) floodChannel(keyName string, channel transport.Channel, random *rand.Rand) {
	f, name := &flooder{observer: o, channel: channel, key: o.keys[keyName]}, fmt.Sprintf("%s on %s", keyName, channel)
	if *isExhaustive || keyName == "viewer" || keyName == "worker" {
		o.runEpisode(name+", silent streams", f.openSilentStreams)
	}
	var messages []rawMessage
	o.runEpisode(name+", trials", func() {
		for _, field := range listFields(channelSchemas[channel].request) {
			selected := f.selectMessages(o.newGenerator(f.key, random), field)
			messages = append(messages, selected...)
			if *isExhaustive && len(selected) > 0 {
				o.runEpisode(fmt.Sprintf("%s, flood of %s", name, field.Name()), func() { f.runFlood(selected) })
			}
		}
	})
	if len(messages) > 0 {
		o.runEpisode(name+", flood", func() { f.runFlood(messages) })
	}
}

func TestKeysCannotDelayHonestTraffic(t *testing.T) {
	groups := [][]string{{"viewer", "scaler", "deployer", "administrator", "backup", "token", "worker", "removed", "manager"}}
	if *isExhaustive {
		groups = slices.Collect(slices.Chunk(groups[0], 1))
	}
	for _, keyNames := range groups {
		t.Run(keyNames[0], func(t *testing.T) {
			runScenario(t, func(o *observer, random *rand.Rand) {
				for _, keyName := range keyNames {
					for _, channel := range admittedChannels[keyName] {
						o.floodChannel(keyName, channel, random)
					}
				}
			})
		})
	}
}

// TestViewerCannotMakeFollowersComplainAboutTheLeader in package manager runs this flood on virtual time, where the work of
// the managers takes no time.
func TestConflictingCommandsOfViewersCannotDelayHonestTraffic(t *testing.T) {
	const viewerCount = 3
	runScenario(t, func(o *observer, _ *rand.Rand) {
		var viewers []*testcluster.ConflictingViewer
		for index := range viewerCount {
			viewers = append(viewers, o.AddConflictingViewer(fmt.Sprint("conflicting-", index)))
		}
		o.runEpisode("conflicting commands", func() {
			var senders sync.WaitGroup
			for _, viewer := range viewers {
				senders.Go(func() {
					for step := range int(*floodDuration / time.Millisecond) {
						viewer.SendCommands(step, peerpb.GetLeader(o.Managers[0].GetStatus().View))
						time.Sleep(time.Millisecond)
					}
				})
			}
			senders.Wait()
		})
	})
}

func TestRefusedKeysCannotDelayHonestTraffic(t *testing.T) {
	runScenario(t, func(o *observer, random *rand.Rand) {
		ctx, cancel := context.WithTimeout(t.Context(), *floodDuration)
		defer cancel()
		var senders sync.WaitGroup
		defer senders.Wait()
		o.episode.Store(new("refused keys"))
		for keyName, admitted := range admittedChannels {
			for _, channel := range channels {
				if slices.Contains(admitted, channel) {
					continue
				}
				f := &flooder{observer: o, channel: channel, key: o.keys[keyName]}
				_, err := f.dialManager(t.Context(), 0, channel, f.key)
				require.ErrorContains(t, err, "refused", "%s on %s", keyName, channel)
				field := chooseOne(random, listFields(channelSchemas[channel].request)...)
				message := o.newGenerator(f.key, random).generateRequest(field)
				senders.Go(func() { f.sendWithoutGreeting(ctx, message) })
			}
		}
	})
}

// sendWithoutGreeting sends message in place of a greeting until ctx ends, also on the channel that has none.
func (f *flooder) sendWithoutGreeting(ctx context.Context, message rawMessage) {
	for number := 0; wait.Sleep(ctx, 5*sendInterval) == nil; number++ {
		channel := []transport.Channel{f.channel, f.channel, transport.ChannelSuccession}[number%3]
		address := f.Managers[number%certificate.ManagerCount].Identity.Address
		stream, err := transport.NewNetwork(nil).Dial(ctx, address, channel, f.key)
		if err == nil {
			f.sendUntilDone(ctx, stream, message)
		}
	}
}

func TestResponsesOfAManagerCannotDelayHonestTraffic(t *testing.T) {
	runScenario(t, func(o *observer, random *rand.Rand) {
		source := o.newGenerator(o.keys["manager"], random)
		for _, channel := range channels {
			for _, field := range listFields(channelSchemas[channel].response) {
				f := &flooder{observer: o, channel: channel}
				o.episode.Store(new(fmt.Sprintf("responses on %s with %s", channel, field.Name())))
				for range *variantCount {
					f.floodDialers(source.generateRequest(field))
				}
			}
		}
	})
}

// floodDialers repeats message on the streams that the faulty manager has accepted.
func (f *flooder) floodDialers(message rawMessage) {
	ctx, cancel := context.WithTimeout(f.t.Context(), *floodDuration/100)
	defer cancel()
	var senders sync.WaitGroup
	for stream, channel := range f.acceptedStreams.Range {
		if channel == f.channel {
			senders.Go(func() { f.repeatMessage(ctx, stream.(transport.Stream), message) })
		}
	}
	senders.Wait()
}
