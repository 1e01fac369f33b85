#!/usr/bin/env python3
"""HALT-80: agents that start at once keep links full that carry a gradual start, and do not all connect within 180 s.

WORKER_COUNT lab agents (default 2,000) dial four managers, each with one concentrator. An nft rule passes at most
PACKETS_PER_WORKER * WORKER_COUNT packets a second from the agents to each of the first CAPPED_COUNT managers. The concentrators' ports, the trunks
and the links between managers have no cap. CONTROL=1 starts 1.5% of the agents a second, as the README advises, under the same cap.

LINK_MODEL selects what the cap does to a manager's responses. With livelock, the default, they are dropped for 100 ms after each dropped
arrival, as on a link whose single thread is busy receiving. With shared they count toward the same cap, and with inbound they all pass.

The timeout exceeds the goal of 120 s by more than one backoff of 40 s. Two cores must be idle: agents that lack CPU time start gradually.

Usage, as root: SCRIPT BIN_DIR, where BIN_DIR has quorate and quorate-lab. Requirements: unshare, nsenter, ip, nft and python3.
Exit codes: 1 while the bug exists, 0 without it, 2 if the setup fails.
"""
import os, re, shutil, subprocess, sys, tempfile, time, traceback

IS_CONTROL = os.environ.get("CONTROL") == "1"
WORKER_COUNT = int(os.environ.get("WORKER_COUNT", 2000))
PACKET_RATE = int(float(os.environ.get("PACKETS_PER_WORKER", 0.4)) * WORKER_COUNT)
CAPPED_COUNT = int(os.environ.get("CAPPED_COUNT", 4))
LINK_MODEL = os.environ.get("LINK_MODEL", "livelock")
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 180))
SLICE_COUNT, GRADUAL_START_SECONDS = 40, 100_000 / 1_500
MANAGER_HOSTS = [f"10.9.{site}.1" for site in range(4)]


def run_command(*command, input_text=None):
    return subprocess.run(list(map(str, command)), check=True, text=True, input=input_text, stdout=subprocess.PIPE).stdout


def start_component(name, *arguments, prefix=()):
    with open(f"{name}.log", "w") as log:
        return subprocess.Popen([*prefix, "quorate-lab", *map(str, arguments), "--plan", "plan", "--output-directory", "out"], stdout=log, stderr=log)


def create_network():
    run_command("bash", "-euc", """ip route add local 10.9.0.0/16 dev lo
        ip netns add agents; ip link add to-agents type veth peer name eth0 netns agents
        ip address add 10.8.0.1/24 dev to-agents; ip link set to-agents up
        ip -n agents address add 10.8.0.2/24 dev eth0; ip -n agents link set eth0 up; ip -n agents route add default via 10.8.0.1""")
    limits = input_rules = output_rules = ""
    for site, host in enumerate(MANAGER_HOSTS):
        request, response = f'iifname "to-agents" ip daddr {host} tcp dport 7400', f'oifname "to-agents" ip saddr {host} tcp sport 7400'
        input_rules += f'{request} counter comment "offered-{site}"\n{request} tcp flags syn counter comment "syn-{site}"\n'
        if site < CAPPED_COUNT:
            limits += f"limit link{site} {{ rate over {PACKET_RATE}/second burst {PACKET_RATE // 4} packets; }}\n"
            input_rules += f'{request} limit name "link{site}" update @saturated {{ ip daddr }} counter drop comment "dropped-{site}"\n'
            output_rules += {"inbound": "", "shared": f'{response} limit name "link{site}" drop\n', "livelock": f"{response} ip saddr @saturated drop\n"}[LINK_MODEL]
    run_command("nft", "-f", "-", input_text=f"""table ip link {{
        set saturated {{ type ipv4_addr; flags dynamic, timeout; timeout 100ms; }}
        {limits}
        chain input {{ type filter hook input priority 0;\n{input_rules}}}
        chain egress {{ type filter hook postrouting priority 0;\n{output_rules}}}
    }}\n""")


def read_packet_counts():
    return {name: int(count) for count, name in re.findall(r'packets (\d+) .*comment "(.*)"', run_command("nft", "list", "table", "ip", "link"))}


def read_connected_counts():
    """Returns the number of connected workers of each manager that responds."""
    output = subprocess.run(["quorate", "status", "--format", "json", "--timeout", "4s"], text=True, capture_output=True).stdout
    return [int(count) for count in re.findall(r'"connected_?[wW]orkers":\s*"?(\d+)', output)]


def start_cluster():
    run_command("quorate-lab", "generate", "trace.jsonl.gz", "--workers", WORKER_COUNT, "--tasks", 20, "--rate", 1, "--read-rate", 1, "--duration", "280s")
    run_command("quorate-lab", "prepare", "trace.jsonl.gz", "--plan", "plan", "--clock", "10.9.0.100:7100",
                "--managers", ",".join(f"{host}:7400" for host in MANAGER_HOSTS), "--concentrators", ",".join(f"10.9.{site}.11:7410" for site in range(4)))
    components = [start_component(f"manager{site}", "manager", "--number", site, "--data-directory", f"data/manager{site}") for site in range(4)]
    components += [start_component(f"concentrator{site}", "concentrator", "--number", site) for site in range(4)]
    components.append(start_component("replay", "replay"))
    deadline = time.monotonic() + 60
    while "enrolled" not in open("replay.log").read():
        assert time.monotonic() < deadline, "the replay did not enrol the workers within 60 s"
        time.sleep(0.2)
    # A manager treats handshakes differently in its first 10 s.
    time.sleep(12)
    return components


def check_bug():
    create_network()
    components = start_cluster()
    started_at = printed_at = time.monotonic()
    started_count, previous_packets, has_seen_managers = 0, read_packet_counts(), False
    print(f"{WORKER_COUNT} agents, {PACKET_RATE} packets/s to each of {CAPPED_COUNT} managers. The rates are those of manager 0.")
    while True:
        while started_count < SLICE_COUNT and (not IS_CONTROL or time.monotonic() - started_at >= started_count * GRADUAL_START_SECONDS / SLICE_COUNT):
            components.append(start_component(f"fleet{started_count}", "fleet", "--slice", started_count, "--slice-count", SLICE_COUNT,
                                              "--data-directory", "data/agents", prefix=("nsenter", "--net=/run/netns/agents")))
            started_count += 1
        time.sleep(1)
        counts, now = read_connected_counts(), time.monotonic()
        has_seen_managers |= len(counts) == 4
        assert all(component.poll() is None for component in components), "a component has exited"
        is_complete, is_late = len(counts) == 4 and min(counts) >= WORKER_COUNT, now - started_at > TIMEOUT_SECONDS
        if now - printed_at >= 10 or is_complete or is_late:
            packets = read_packet_counts()
            offered, syn, dropped = ((packets[f"{kind}-0"] - previous_packets[f"{kind}-0"]) / (now - printed_at) for kind in ("offered", "syn", "dropped"))
            print(f"{now - started_at:4.0f} s: connected {counts}; packets/s: {offered:.0f} offered, {syn:.0f} of them SYN, {dropped:.0f} dropped")
            printed_at, previous_packets = now, packets
        if is_complete or is_late:
            break
    if is_complete:
        return False, f"all {WORKER_COUNT} agents were connected to all managers after {now - started_at:.0f} s"
    assert has_seen_managers, "no status had the counts of all four managers"
    return True, f"after {TIMEOUT_SECONDS} s, the managers had {counts} of {WORKER_COUNT} agents"


def main():
    sys.stdout.reconfigure(line_buffering=True)
    directory = os.environ.get("REPRO_DIRECTORY")
    if directory is None:
        if len(sys.argv) < 2 or os.getuid() != 0 or not all(os.access(f"{sys.argv[1]}/{name}", os.X_OK) for name in ("quorate", "quorate-lab")):
            print(f"SETUP FAILED: usage, as root: {sys.argv[0]} BIN_DIR")
            sys.exit(2)
        directory = tempfile.mkdtemp(prefix="quorate-repro-")
        environment = dict(os.environ, REPRO_DIRECTORY=directory, PATH=f"{os.path.abspath(sys.argv[1])}:{os.environ['PATH']}",
                           QUORATE_CONFIG=f"{directory}/plan/cluster/admin.yaml", XDG_STATE_HOME=f"{directory}/state", DOCKER_HOST=f"unix://{directory}/absent.sock")
        setup = 'ip link set lo up && mount -t tmpfs tmpfs /run && mount -t tmpfs -o size=2g tmpfs "$REPRO_DIRECTORY" && cd "$REPRO_DIRECTORY" || exit 2; "$@"; exit $?'
        exit_code = subprocess.run(["timeout", "--signal=KILL", str(TIMEOUT_SECONDS + 100), "unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child",
                                    "bash", "-c", setup, "bash", sys.executable, "-B", os.path.abspath(__file__)], env=environment).returncode
        shutil.rmtree(directory, ignore_errors=True)
        if exit_code not in (10, 11):
            print(f"SETUP FAILED: the run ended with exit code {exit_code} and no result")
        sys.exit(exit_code - 10 if exit_code in (10, 11) else 2)
    try:
        is_present, description = check_bug()
    except Exception:
        traceback.print_exc()
        os._exit(2)
    print(("FAULT: " if is_present else "OK: ") + description)
    os._exit(10 + is_present)


main()
