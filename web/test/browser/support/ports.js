// With FAIRBUZZ_BASE_PORT, each test worker stays within its own block of ports. Otherwise the system chooses them.
const BLOCK_SIZE = 100;
const CLUSTER_PORT_COUNT = 20;

let serverCount = 0;

export function getClusterBasePort() {
  const basePort = Number(process.env.FAIRBUZZ_BASE_PORT ?? 0);
  return basePort && basePort + BLOCK_SIZE * Number(process.env.TEST_PARALLEL_INDEX ?? 0);
}

export function allocateServerPort() {
  const basePort = getClusterBasePort();
  return basePort && basePort + CLUSTER_PORT_COUNT + (serverCount++ % (BLOCK_SIZE - CLUSTER_PORT_COUNT));
}
