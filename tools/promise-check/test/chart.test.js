import assert from 'node:assert/strict';
import { spawnSync } from 'node:child_process';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { lintChart, renderChart, REPOSITORY_DIRECTORY } from '../chart/render.js';

const REQUIRED_VALUES = { image: 'fairbuzz:1', url: 'https://quiz.example.com' };
const ALL_VALUES = {
  ...REQUIRED_VALUES,
  ingress: { enabled: true },
  serviceMonitor: { enabled: true },
  backup: { archive: 's3://backups/quiz' },
};

/** @param {object} values */
function renderNodeContainer(values) {
  return renderChart({ ...REQUIRED_VALUES, ...values })['StatefulSet/fairbuzz'].spec.template.spec.containers[0];
}

test('the chart passes the linter', () => {
  assert.doesNotThrow(() => lintChart(ALL_VALUES));
});

test('every pod runs without root, privileges or a writable root', () => {
  const workloads = Object.values(renderChart(ALL_VALUES)).filter((object) => object.spec?.template);
  assert.ok(workloads.length >= 3);
  for (const { securityContext, containers } of workloads.map((workload) => workload.spec.template.spec)) {
    assert.equal(securityContext.runAsNonRoot, true);
    assert.deepEqual(containers[0].securityContext, {
      allowPrivilegeEscalation: false,
      readOnlyRootFilesystem: true,
      capabilities: { drop: ['ALL'] },
    });
  }
});

test('each selector matches the labels of its target', () => {
  const objects = renderChart(ALL_VALUES);
  const nodeLabels = objects['StatefulSet/fairbuzz'].spec.template.metadata.labels;
  const routerLabels = objects['Deployment/fairbuzz-router'].spec.template.metadata.labels;
  assert.notDeepEqual(nodeLabels, routerLabels);
  assert.deepEqual(objects['Service/fairbuzz'].spec.selector, routerLabels);
  assert.deepEqual(objects['Service/fairbuzz-nodes'].spec.selector, nodeLabels);
  assert.deepEqual(objects['PodDisruptionBudget/fairbuzz-node'].spec.selector.matchLabels, nodeLabels);
  assert.deepEqual(objects['PodDisruptionBudget/fairbuzz-router'].spec.selector.matchLabels, routerLabels);
  assert.deepEqual(
    objects['ServiceMonitor/fairbuzz'].spec.selector.matchLabels,
    objects['Service/fairbuzz-nodes'].metadata.labels,
  );
});

test('the routers use every directive of deploy/haproxy.cfg that names no address or limit', () => {
  const listDirectives = (/** @type {string} */ text) => text.split('\n').map((line) => line.trim());
  const actualDirectives = listDirectives(
    renderChart(REQUIRED_VALUES)['ConfigMap/fairbuzz-router'].data['haproxy.cfg'],
  );
  const missingDirectives = listDirectives(readFileSync(join(REPOSITORY_DIRECTORY, 'deploy/haproxy.cfg'), 'utf8'))
    .filter((line) => !/^(#|server |bind |user |maxconn |ssl-)/.test(line))
    .filter((line) => !actualDirectives.includes(line));
  assert.deepEqual(missingDirectives, []);
});

test('any release name gives valid object names', () => {
  for (const releaseName of ['7', 'quiz.eu', '1-fairbuzz', 'x'.repeat(53)]) {
    for (const { kind, metadata } of Object.values(renderChart(ALL_VALUES, releaseName))) {
      assert.match(metadata.name, /^[a-z]([a-z0-9-]*[a-z0-9])?$/);
      assert.ok(metadata.name.length <= (kind === 'StatefulSet' ? 52 : 63), metadata.name);
      assert.equal(metadata.labels['app.kubernetes.io/instance'], releaseName);
    }
  }
});

test('settings keep their numbers, booleans and lists', () => {
  const { args } = renderNodeContainer({ settings: { a: 2_592_000, b: false, c: ['x', 'y'], d: 'e: f' } });
  assert.deepEqual(args.slice(-4), ['--set=a=2592000', '--set=b=false', '--set=c=x,y', '--set=d=e: f']);
});

test('invalid values are refused by name', () => {
  assert.throws(() => renderChart({ image: 'fairbuzz:1' }), /url/);
  assert.throws(() => renderNodeContainer({ replicaCount: 6 }), /replicaCount/);
  assert.throws(() => renderNodeContainer({ backup: { archive: '/tmp/archive' } }), /archive/);
  assert.throws(() => renderNodeContainer({ replicas: 2 }), /replicas=2 must be/);
  assert.throws(() => renderNodeContainer({ replicas: 25 }), /maxReplicas=24/);
  assert.throws(() => renderNodeContainer({ settings: { storage: { retention_s: 60 } } }), /settings.storage is a map/);
});

test('a node without a zone does not start', () => {
  const [program, ...args] = renderNodeContainer({}).command;
  const { status, stderr } = spawnSync(program, args, {
    env: { PATH: process.env.PATH, POD_ZONE: '' },
    encoding: 'utf8',
  });
  assert.notEqual(status, 0);
  assert.match(stderr, /no label topology.kubernetes.io\/zone/);
});
