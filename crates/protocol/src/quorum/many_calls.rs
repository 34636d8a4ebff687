//! A task runs once for each reply, and usually polls all its calls then. With a call to each of a thousand segments,
//! that would take millions of polls. Such a task hands each reply to its call alone, and looks at them all once a turn.

use std::task::Poll;

use super::call::Call;
use super::context::Context;

/// With no more calls than this, it is cheaper to poll them all than to run the task again.
const FEW_CALLS: usize = 40;

/// Something that a task keeps for each of its calls.
pub(crate) trait HasCall {
    fn call(&self) -> &Call;
    fn call_mut(&mut self) -> &mut Call;
}

/// Pending if the task has nothing more to do for now. It then runs again before the turn ends.
///
/// This works best if the calls are in the order in which they began. Otherwise it is merely ready more often.
pub(crate) fn take_in_reply(cx: &mut Context, calls: &mut [impl HasCall]) -> Poll<()> {
    if calls.len() > FEW_CALLS
        && let Some((id, ..)) = &cx.io.running.delivery
        && let Ok(index) = calls.binary_search_by_key(id, |item| item.call().id())
    {
        // The call remembers if it has been superseded.
        _ = calls[index].call_mut().poll(cx);
        cx.io.running.wake = cx.io.now;
        return Poll::Pending;
    }
    Poll::Ready(())
}
