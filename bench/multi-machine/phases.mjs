// Prints where a round's time goes: when the servers finish each phase, what they do until then, and which are last.
import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { computeMedian } from '../table.mjs';
import { listProcesses, readJson } from './plan.mjs';
import { ACTIVITIES, STEP_MS } from './timeline.mjs';

/**
 * @typedef {import('./plan.mjs').Plan} Plan
 * @typedef {import('./timeline.mjs').Step} Step
 * @typedef {Record<string, string>} Room A row of rooms.csv.
 * @typedef {{host: string, rooms: Room[], timeline: Step[]}} Server In one round. It is the first primary of `rooms`.
 */

/**
 * A server finishes a phase when `share` of its rooms have. The slowest rooms await players on slow links, so the
 * burst ends with the share of 0.5. An empty cell, such as `last_input_ms` of a room with a silent player, is left out.
 */
const PHASES = [
  { name: 'opened', column: 'opened_ms', share: 1 },
  { name: 'prompted', column: 'prompt_lag_p50_ms', share: 1, listsLastServers: true },
  { name: 'half answered', column: 'last_input_ms', share: 0.5 },
  { name: 'half ruled', column: 'last_ruling_ms', share: 0.5, listsLastServers: true },
  { name: '90% ruled', column: 'last_ruling_ms', share: 0.9 },
  { name: 'all ruled', column: 'last_ruling_ms', share: 1 },
];

/** @type {(values: number[], share: number) => number} */
const findQuantile = (values, share) => values.toSorted((a, b) => a - b)[Math.ceil(share * values.length) - 1];

/** @type {(values: number[]) => number} */
const computeSum = (values) => values.reduce((sum, value) => sum + value, 0);

/** @param {Server} server @param {(typeof PHASES)[number]} phase */
function findFinishMs({ rooms }, { column, share }) {
  return findQuantile(
    rooms.filter((room) => room[column]).map((room) => Number(room[column])),
    share,
  );
}

/** @param {Plan} plan @param {string} outputDirectory @returns {Promise<Server[][]>} By round; without rounds from a kill on. */
async function readRounds(plan, outputDirectory) {
  const [header, ...rows] = (await readFile(join(outputDirectory, 'rooms.csv'), 'utf8'))
    .trim()
    .split('\n')
    .map((line) => line.split(','));
  const rooms = rows.map((cells) => Object.fromEntries(header.map((name, index) => [name, cells[index]])));
  const hostsByNodeId = new Map(listProcesses(plan).map(({ nodeId, host }) => [nodeId, host]));
  const timelines = await Promise.all(
    plan.servers.map((host) => readJson(join(outputDirectory, `timeline-${host}.json`))),
  );
  const roundCount = plan.kill ? plan.kill.round - 1 : (plan.restartRound ?? plan.workload.rounds);
  return Array.from({ length: roundCount }, (_, roundIndex) =>
    plan.servers
      .map((host, index) => ({
        host,
        rooms: rooms.filter(
          (room) => Number(room.round) === roundIndex + 1 && hostsByNodeId.get(room.primary) === host,
        ),
        timeline: timelines[index][roundIndex],
      }))
      .filter((server) => server.rooms.length > 0),
  );
}

/** @param {Server[]} servers @param {number} startMs @param {number} endMs @returns {string} Percentages of all CPU time. */
function describeActivities(servers, startMs, endMs) {
  /** @type {(timeline: Step[], offsetMs: number) => Step} */
  const findSample = (timeline, offsetMs) => timeline[Math.min(timeline.length - 1, Math.round(offsetMs / STEP_MS))];
  const times = ACTIVITIES.map((name) =>
    computeSum(servers.map(({ timeline }) => findSample(timeline, endMs)[name] - findSample(timeline, startMs)[name])),
  );
  const totalMs = computeSum(times);
  return totalMs === 0
    ? 'within one step'
    : ACTIVITIES.map((name, index) => `${name} ${Math.round((100 * times[index]) / totalMs)}%`).join(', ');
}

/** @param {Server[][]} rounds @param {(typeof PHASES)[number]} phase @param {number} endMs */
function printLastServers(rounds, phase, endMs) {
  for (const servers of rounds) {
    const playerCounts = servers.map(({ rooms }) => computeSum(rooms.map((room) => Number(room.player_count))));
    const finishTimes = servers.map((server) => findFinishMs(server, phase));
    const index = finishTimes.indexOf(Math.max(...finishTimes));
    const loadRatio = (playerCounts[index] / computeMedian(playerCounts)).toFixed(2);
    console.log(
      `  ${servers[index].host} at ${Math.round(finishTimes[index])} ms, ${loadRatio} times the median's players: ${describeActivities([servers[index]], 0, endMs)}`,
    );
  }
}

/** @param {Plan} plan @param {string} outputDirectory */
export async function printPhases(plan, outputDirectory) {
  const rounds = await readRounds(plan, outputDirectory);
  // A show is one row of rooms.csv, which tells nothing of single servers.
  if (!rounds[0]?.length || plan.workload.show) return;
  console.log(
    'Phases: ms until half / 90% / all of the servers finished (median of the rounds), and CPU time since the last phase',
  );
  let startMs = 0;
  for (const phase of PHASES) {
    const finishTimes = [0.5, 0.9, 1].map((share) =>
      Math.round(
        computeMedian(
          rounds.map((servers) =>
            findQuantile(
              servers.map((server) => findFinishMs(server, phase)),
              share,
            ),
          ),
        ),
      ),
    );
    const endMs = Math.max(startMs, finishTimes[1]);
    console.log(`${phase.name}: ${finishTimes.join(' / ')}; ${describeActivities(rounds.flat(), startMs, endMs)}`);
    if (phase.listsLastServers) printLastServers(rounds, phase, endMs);
    startMs = endMs;
  }
}
