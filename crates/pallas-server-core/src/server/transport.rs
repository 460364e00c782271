//! What a server exchanges with its transport about the link, apart from messages.

use pallas_wire::access_point::AccessPoint;
use pallas_wire::airtime::{BurstProgress, ConnectionMeasurements, CostSample, LinkLoad, LinkPlan};
use pallas_wire::compatibility::Release;
use pallas_wire::ids::ConnectionId;
use pallas_wire::time::Instant;

use super::Server;

impl Server {
    /// Reports whether the link has more bytes queued than it sends promptly. Large answers are then refused.
    pub fn set_link_saturated(&mut self, is_saturated: bool) {
        self.context.is_link_saturated = is_saturated;
    }

    /// Records what the transport measured of a message on `connection`, before the driver passes that message.
    pub fn record_link_cost(&mut self, now: Instant, connection: ConnectionId, sample: CostSample) {
        if let Some(holder) = self.context.find_holder(connection) {
            self.context.link.record_cost(now, holder, sample);
            self.standby.prefetcher.record_link_cost(now, holder, sample);
        }
    }

    /// Records what the transport has measured of `connection`, before the driver passes its message or progress.
    /// A driver that calls this must also apply [`Self::take_link_plan`].
    pub fn record_measurements(&mut self, now: Instant, connection: ConnectionId, measured: ConnectionMeasurements) {
        let Some(session) = self.context.sessions.get(&connection) else { return };
        let Some(member) = session.member() else { return };
        let (holder, has_gate) = (self.context.presence.get_holder_id(member), session.peer.release >= Release::V0_5);
        self.context.link.scheduler.record_round_trip(holder, measured.min_round_trip);
        self.context.link.scheduler.set_gated_connection(holder, has_gate.then_some(connection));
        self.context.link.update_cell(holder, connection, measured.cell);
        self.standby.prefetcher.record_round_trip(holder, measured.min_round_trip);
        if let Some(round_trip) = measured.recent_round_trip {
            self.context.presence.ensemble_ranking.record_round_trip(now, member, round_trip);
        }
        if let Some(cost) = measured.reported_cost {
            self.context.link.costs.record_report(now, holder, cost);
        }
        if let Some(sample) = measured.cost_sample {
            self.record_link_cost(now, connection, sample);
        }
    }

    pub(super) fn record_access_point(&mut self, connection: ConnectionId, access_point: AccessPoint) {
        self.context.sessions.entry(connection).and_modify(|session| session.access_point = access_point);
        if let Some(holder) =
            self.context.find_holder(connection).filter(|&holder| self.context.presence.is_online(holder))
        {
            self.context.link.scheduler.record_access_point(holder, Some(access_point));
        }
    }

    /// The driver passes [`crate::Event::Timer`] afterwards, because the next turn may have become due.
    pub fn record_burst_progress(&mut self, now: Instant, connection: ConnectionId, progress: BurstProgress) {
        self.leadership.iter_mut().for_each(|leadership| leadership.record_packet(now, connection));
        if let Some(holder) = self.context.find_holder(connection).filter(|_| progress.passed_bytes > 0) {
            self.context.link.scheduler.record_burst_progress(now, holder, progress);
        }
    }

    /// The driver calls this before each event.
    pub fn record_link_load(&mut self, now: Instant, load: LinkLoad) {
        self.context.link.record_load(now, load);
    }

    /// The transport must apply the plan before it sends the messages of [`Self::poll_effect`].
    pub fn take_link_plan(&mut self) -> LinkPlan {
        let (now, leadership) = (self.context.now, self.leadership.as_ref());
        LinkPlan {
            is_congested: leadership.is_some_and(|leadership| leadership.expects_congestion(now)),
            is_standby: leadership.is_none(),
            ..self.context.link.take_plan(now, leadership.is_some_and(|leadership| !leadership.is_restored()))
        }
    }
}
