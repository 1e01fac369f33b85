package transport

// ChannelLevel1Probe carries nothing. Its handshake succeeds only with a manager of release 0.1.0 or 0.2.0, which still
// accept version 1 of the frame format, so the dialer learns that the holder of PeerKey has not been upgraded.
const ChannelLevel1Probe Channel = "Level1Probe"

const level1ProbeALPN = "quorate/1/" + string(ChannelSync)
