// Package forwarding carries each VerifierReport to every executor in few messages. It affects only speed (I2).
//
// # Normal path
//
// A verifier numbers its reports, and sends each to its two forwarders, the first executors of its Routes. A forwarder
// passes the reports of all its verifiers to the other executors in one bundle, a few milliseconds later. An executor
// uses the first copy, so one slow or faulty forwarder delays nothing.
//
// A report has a MAC for each executor, so a forwarder can only withhold or delay it. Every few seconds a report
// goes directly to all executors. That copy carries the recipient's key, and shows how late the forwarded ones are.
//
// # Faults
//
// An executor that misses reports subscribes: the verifier repeats the approvals that it lacks, and sends it a direct
// copy of each report for some time. A faulty executor can therefore add only its own copies.
//
//   - If a report is overdue and neither forwarder sends bundles, the verifier is not to blame. The executor subscribes,
//     and repeats the last report to itself until the reply is due, so that the verifier does not count as silent.
//   - If a report is overdue although a forwarder sends bundles, the verifier has probably failed. The executor
//     subscribes, but lets it count as silent. Two faulty forwarders can thus cause one round trip of silence.
//   - If a report is known to exist and has not been forwarded in time, both forwarders are down, faulty or badly
//     placed. The executor subscribes for up to 8 s, and renews the subscription while that lasts.
//   - A second overdue report soon after the first starts a long subscription too, because forwarders can hold reports
//     until just before that is noticed.
//
// # Small networks
//
// If the bundles would outnumber the messages that they save, verifiers send every report to all executors.
package forwarding
