package worker

import (
	"fmt"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// The managers reply to 8 requests a second, as they do for the largest secrets. All replies together take longer than secretTimeout.
func TestManySecretsAreRequestedWithinTheManagersLimitAndDoNotTimeOut(t *testing.T) {
	checkSlowSecretReplies(t, 5, 8, time.Second)
}

// The replies to the outstanding requests alone take longer than secretTimeout.
func TestSecretsOnASlowLinkAreRequestedOnceAndDoNotTimeOut(t *testing.T) {
	checkSlowSecretReplies(t, 1, 1, 2*time.Second)
}

// checkSlowSecretReplies lets each manager send replyCount replies in each interval.
func checkSlowSecretReplies(t *testing.T, taskCount uint64, replyCount int, interval time.Duration) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		const secretsPerTask = 64
		var tasks []testTask
		var replies [certificate.ManagerCount]map[string]*workerpb.SecretReply
		for index := range replies {
			replies[index] = map[string]*workerpb.SecretReply{}
		}
		managers, recoveryKey := c.trust.Current(), lo.Must(secret.GenerateSealingKey()).PublicKey().Bytes()
		for taskID := uint64(1); taskID <= taskCount; taskID++ {
			spec := &api.TaskSpec{}
			for number := range secretsPerTask {
				name := fmt.Sprint("key-", taskID, "-", number)
				payload, shares := lo.Must2(secret.Seal(name, []byte("value"), managers, recoveryKey))
				digest := secret.Digest(payload)
				spec.Secrets = append(spec.Secrets, &api.SecretReference{Name: name, Version: 1, Digest: digest[:]})
				for index := range replies {
					key := lo.Must(secret.ParseSealingKey(getSealingKeyBytes(index)))
					replies[index][name] = &workerpb.SecretReply{Payload: payload, Share: lo.Must(secret.OpenShare(key, managers, index, name, digest, shares.SealedShares[index]))}
				}
			}
			tasks = append(tasks, testTask{taskID, uint32(taskID), api.Encode(spec), nil})
		}
		c.startAgent()
		c.commitTasks(tasks, 0, 1, 2, 3)

		var answeredCounts [certificate.ManagerCount]int
		for range int(taskCount) * secretsPerTask / replyCount {
			for index, manager := range c.managers {
				requests := lo.Filter(c.listRequests(index), func(request *workerpb.WorkerRequest, _ int) bool { return request.Secret != nil })
				outstanding := requests[answeredCounts[index]:]
				require.LessOrEqual(t, len(outstanding), maxOutstandingSecrets)
				for _, request := range outstanding[:min(len(outstanding), replyCount)] {
					reply := replies[index][request.Secret.Name].CloneVT()
					reply.Id = request.Secret.Id
					c.configure(func() { manager.send(&workerpb.WorkerResponse{Secret: reply}) })
					answeredCounts[index]++
				}
			}
			advanceClock(interval)
		}
		c.expectStarts(lo.RangeFrom(uint64(1), int(taskCount))...)
	})
}
