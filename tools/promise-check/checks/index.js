import { ANSWER_CHECKS } from './answers.js';
import { BUZZER_CHECKS } from './buzzer.js';
import { CONNECTION_CHECKS } from './connections.js';
import { ESTIMATE_CHECKS } from './estimates.js';
import { FAIRNESS_CHECKS } from './fairness.js';
import { FEED_CHECKS } from './feeds.js';
import { FLAG_CHECKS } from './flags.js';
import { HOST_CHECKS } from './hosts.js';
import { Model } from './model.js';
import { MODERATION_CHECKS } from './moderation.js';
import { MOVE_CHECKS } from './moves.js';
import { RULING_CHECKS } from './rulings.js';
import { WAIT_CHECKS } from './waits.js';

const CHECKS = [
  ...RULING_CHECKS,
  ...ANSWER_CHECKS,
  ...FAIRNESS_CHECKS,
  ...ESTIMATE_CHECKS,
  ...FLAG_CHECKS,
  ...MODERATION_CHECKS,
  ...HOST_CHECKS,
  ...FEED_CHECKS,
  ...CONNECTION_CHECKS,
  ...WAIT_CHECKS,
  ...BUZZER_CHECKS,
  ...MOVE_CHECKS,
];

/** @param {import('../history.js').HistoryEvent[]} events @returns {import('../main.js').Result[]} */
export function checkHistory(events) {
  return runChecks(CHECKS, new Model(events));
}

/**
 * @template T
 * @param {{name: string, subject: string, run(model: T, expect: import('./model.js').Expect): void | string}[]} checks
 * @param {T} model @returns {import('../main.js').Result[]}
 */
export function runChecks(checks, model) {
  return checks.map(({ name, subject, run }) => {
    let passCount = 0;
    /** @type {string[]} */
    const violations = [];
    const note = run(model, (condition, describeViolation) => {
      if (condition) passCount++;
      else violations.push(describeViolation());
    });
    const evidence = `${passCount} ${subject}${note ? ` (${note})` : ''}`;
    const verdictWithoutViolation = passCount > 0 ? 'PASS' : 'UNTESTED';
    return { name, verdict: violations.length > 0 ? 'FAIL' : verdictWithoutViolation, evidence, violations };
  });
}
