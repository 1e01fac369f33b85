package cometbft

import (
	"bufio"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"

	"github.com/quorate/quorate/bench/internal/load"
)

// ValidatorRole names the process that calls RunValidator.
const ValidatorRole = "cometbft-validator"

// ValidatorConfig configures RunValidator.
type ValidatorConfig struct {
	Index                    int
	Directory, ClientAddress string
	PeerAddresses            []string
	GenesisTime              time.Time
	// KeySeed determines the keys of all validators.
	KeySeed []byte
}

func (c ValidatorConfig) deriveKey(index int) ed25519.PrivKey {
	return ed25519.GenPrivKeyFromSecret(fmt.Appendf(nil, "%x %d", c.KeySeed, index))
}

// buildSettings returns the tuned configuration. README.md explains it.
func (c ValidatorConfig) buildSettings() *config.Config {
	settings := config.DefaultConfig().SetRoot(c.Directory)
	settings.RPC.ListenAddress, settings.GRPC.ListenAddress = "", ""
	settings.TxIndex.Indexer, settings.Storage.DiscardABCIResponses = "null", true

	settings.Consensus.TimeoutCommit, settings.Consensus.CreateEmptyBlocks = 0, false
	settings.Consensus.PeerGossipSleepDuration = time.Millisecond

	settings.Mempool.Recheck = false
	settings.Mempool.Size, settings.Mempool.CacheSize = 200_000, 400_000

	settings.P2P.ListenAddress = "tcp://" + c.PeerAddresses[c.Index]
	settings.P2P.PexReactor, settings.P2P.AddrBookStrict, settings.P2P.AllowDuplicateIP = false, false, true
	settings.P2P.SendRate, settings.P2P.RecvRate = 1<<30, 1<<30
	settings.P2P.FlushThrottleTimeout, settings.P2P.MaxPacketMsgPayloadSize = 100*time.Microsecond, 64<<10
	var peers []string
	for index, address := range c.PeerAddresses[:c.Index] {
		peers = append(peers, p2p.IDAddressString(p2p.PubKeyToID(c.deriveKey(index).PubKey()), address))
	}
	settings.P2P.PersistentPeers = strings.Join(peers, ",")
	return settings
}

func (c ValidatorConfig) buildGenesis() (node.ChecksummedGenesisDoc, error) {
	genesis := &types.GenesisDoc{ChainID: "bench", GenesisTime: c.GenesisTime, ConsensusParams: types.DefaultConsensusParams()}
	genesis.ConsensusParams.Block.MaxGas = -1
	for index := range c.PeerAddresses {
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: c.deriveKey(index).PubKey(), Power: 1})
	}
	checksum := sha256.Sum256(c.KeySeed)
	return node.ChecksummedGenesisDoc{GenesisDoc: genesis, Sha256Checksum: checksum[:]}, genesis.ValidateAndComplete()
}

// RunValidator runs one validator, and serves one client connection until it fails.
func RunValidator(ctx context.Context, validator ValidatorConfig) error {
	debug.SetGCPercent(400)
	config.EnsureRoot(validator.Directory)
	settings, key := validator.buildSettings(), validator.deriveKey(validator.Index)
	app := &application{acknowledgements: make(chan []byte, queueLength)}
	server, err := node.NewNode(ctx, settings, privval.NewFilePV(key, settings.PrivValidatorKeyFile(), settings.PrivValidatorStateFile()),
		&p2p.NodeKey{PrivKey: key}, proxy.NewUnsyncLocalClientCreator(app), validator.buildGenesis,
		config.DefaultDBProvider, node.DefaultMetricsProvider(settings.Instrumentation), log.NewFilter(log.NewTMLogger(os.Stderr), log.AllowError()))
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", validator.ClientAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := server.Start(); err != nil {
		return err
	}
	connection, err := listener.Accept()
	if err != nil {
		return err
	}
	defer connection.Close()
	go writeMessages(ctx, connection, app.acknowledgements)
	for reader := bufio.NewReader(connection); ; {
		payload := make([]byte, load.PayloadBytes)
		if _, err := io.ReadFull(reader, payload); err != nil {
			return err
		}
		app.submitted.Store(payloadID(payload), nil)
		if _, err := server.Mempool().CheckTx(payload, ""); err != nil {
			return fmt.Errorf("adding a payload to the mempool: %w", err)
		}
	}
}

// application acknowledges the payloads that this validator's client has submitted.
type application struct {
	abci.BaseApplication
	submitted        sync.Map
	finalized        [][]byte
	acknowledgements chan []byte
}

func (a *application) FinalizeBlock(ctx context.Context, request *abci.FinalizeBlockRequest) (*abci.FinalizeBlockResponse, error) {
	a.finalized = request.Txs
	return a.BaseApplication.FinalizeBlock(ctx, request)
}

func (a *application) Commit(context.Context, *abci.CommitRequest) (*abci.CommitResponse, error) {
	for _, payload := range a.finalized {
		if _, found := a.submitted.LoadAndDelete(payloadID(payload)); found {
			a.acknowledgements <- payload[:load.IDBytes]
		}
	}
	return &abci.CommitResponse{}, nil
}
