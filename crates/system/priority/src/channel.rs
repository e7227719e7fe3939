//! An unbounded channel in which no call waits for another thread to finish its own.
//!
//! The channels of the standard library and of crossbeam reserve a slot and then fill it, and the
//! other end spins in between. Here a message appears in one atomic step. The interface is that of
//! [`std::sync::mpsc`].

#![expect(unsafe_code, reason = "a list without a lock needs raw pointers")]

use std::cell::Cell;
use std::marker::PhantomData;
use std::ptr;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicPtr, AtomicUsize};
pub use std::sync::mpsc::{RecvError, RecvTimeoutError, SendError, TryRecvError};
use std::time::{Duration, Instant};

use crate::bell::Bell;

/// Makes a channel.
pub fn channel<T>() -> (Sender<T>, Receiver<T>) {
    let (newest, bell, owns) = Default::default();
    let shared = Arc::new(Shared { newest, senders: AtomicUsize::new(1), bell, owns });
    (Sender(shared.clone()), Receiver { shared, oldest: Cell::new(ptr::null_mut()) })
}

/// The sending end.
pub struct Sender<T>(Arc<Shared<T>>);

/// The receiving end. Dropping it drops the messages that wait.
pub struct Receiver<T> {
    shared: Arc<Shared<T>>,
    /// The messages that it has taken from the senders' list, oldest first.
    oldest: Cell<*mut Node<T>>,
}

struct Shared<T> {
    /// The senders' list, newest first, or [`Node::CLOSED`].
    newest: AtomicPtr<Node<T>>,
    senders: AtomicUsize,
    bell: Bell,
    owns: PhantomData<T>,
}

/// A leaked box, which belongs to the one list that leads to it.
struct Node<T> {
    message: T,
    next: *mut Self,
}

// SAFETY: messages move between threads, and are never shared.
unsafe impl<T: Send> Sync for Shared<T> {}
// SAFETY: the receiver owns its list.
unsafe impl<T: Send> Send for Receiver<T> {}

impl<T> Node<T> {
    /// No node lies at an odd address.
    const CLOSED: *mut Self = ptr::without_provenance_mut(1);
}

impl<T> Sender<T> {
    /// Leaves a message, or gives it back if the receiver is gone.
    pub fn send(&self, message: T) -> Result<(), SendError<T>> {
        let node = Box::into_raw(Box::new(Node { message, next: ptr::null_mut() }));
        let link = |newest| {
            // SAFETY: no other thread has the node until the update succeeds.
            unsafe { (*node).next = newest };
            (newest != Node::CLOSED).then_some(node)
        };
        if self.0.newest.fetch_update(SeqCst, SeqCst, link).is_err() {
            // SAFETY: it has joined no list.
            return Err(SendError(unsafe { Box::from_raw(node) }.message));
        }
        self.0.bell.ring();
        Ok(())
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        self.0.senders.fetch_add(1, SeqCst);
        Self(self.0.clone())
    }
}

impl<T> Drop for Sender<T> {
    fn drop(&mut self) {
        if self.0.senders.fetch_sub(1, SeqCst) == 1 {
            self.0.bell.ring();
        }
    }
}

impl<T> Receiver<T> {
    /// The next message, if there is one.
    pub fn try_recv(&self) -> Result<T, TryRecvError> {
        if self.oldest.get().is_null() {
            // This is read first, since a sender leaves its last message before it goes.
            let has_senders = self.shared.senders.load(SeqCst) > 0;
            if self.shared.newest.load(SeqCst).is_null() {
                return Err(if has_senders {
                    TryRecvError::Empty
                } else {
                    TryRecvError::Disconnected
                });
            }
            self.take_list(ptr::null_mut());
        }
        Ok(self.pop().expect("only the receiver empties the senders' list"))
    }

    /// Waits for a message, or until all senders are gone.
    pub fn recv(&self) -> Result<T, RecvError> {
        self.recv_timeout(Duration::MAX).or(Err(RecvError))
    }

    /// The same, for no longer than `limit`.
    pub fn recv_timeout(&self, limit: Duration) -> Result<T, RecvTimeoutError> {
        let began = Instant::now();
        loop {
            let listener = self.shared.bell.listen();
            match self.try_recv() {
                Ok(message) => return Ok(message),
                Err(TryRecvError::Disconnected) => return Err(RecvTimeoutError::Disconnected),
                Err(TryRecvError::Empty) => {}
            }
            listener.wait(limit.checked_sub(began.elapsed()).ok_or(RecvTimeoutError::Timeout)?);
        }
    }

    /// The messages that are there already.
    pub fn try_iter(&self) -> impl Iterator<Item = T> {
        std::iter::from_fn(|| self.try_recv().ok())
    }

    /// All messages, until the senders are gone.
    pub fn iter(&self) -> impl Iterator<Item = T> {
        std::iter::from_fn(|| self.recv().ok())
    }

    /// Reverses the senders' list into the receiver's, and leaves them `replacement`.
    fn take_list(&self, replacement: *mut Node<T>) {
        let mut node = self.shared.newest.swap(replacement, SeqCst);
        while !node.is_null() {
            // SAFETY: the swap has made the whole list this thread's.
            node = unsafe { ptr::replace(&raw mut (*node).next, self.oldest.replace(node)) };
        }
    }

    fn pop(&self) -> Option<T> {
        let node = ptr::NonNull::new(self.oldest.get())?;
        // SAFETY: the node is in the receiver's own list, and leaves it here.
        let node = unsafe { Box::from_raw(node.as_ptr()) };
        self.oldest.set(node.next);
        Some(node.message)
    }
}

impl<T> Drop for Receiver<T> {
    fn drop(&mut self) {
        self.take_list(Node::CLOSED);
        while self.pop().is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn each_senders_messages_arrive_once_and_in_order() {
        const EACH: usize = 20_000;
        let (sender, receiver) = channel();
        for (number, sender) in vec![sender; 4].into_iter().enumerate() {
            thread::spawn(move || {
                (0..EACH).for_each(|count| sender.send((number, count)).unwrap())
            });
        }
        let mut counts = [0; 4];
        for (number, count) in receiver.iter() {
            assert_eq!(std::mem::replace(&mut counts[number], count + 1), count);
        }
        assert_eq!(counts, [EACH; 4]);
    }

    #[test]
    fn no_wake_up_is_lost() {
        let ((ask, asked), (answer, answered)) = (channel(), channel());
        thread::spawn(move || asked.iter().for_each(|count| answer.send(count).unwrap()));
        for count in 0..2_000 {
            ask.send(count).unwrap();
            assert_eq!(answered.recv(), Ok(count));
        }
        assert_eq!(answered.recv_timeout(Duration::from_millis(1)), Err(RecvTimeoutError::Timeout));
        drop(ask);
        assert_eq!(answered.recv(), Err(RecvError));
    }

    #[test]
    fn a_receiver_that_goes_drops_what_waits_and_refuses_more() {
        let ((sender, receiver), message) = (channel(), Arc::new(()));
        let send = || sender.send(message.clone()).is_ok();
        assert!(send() && send() && receiver.try_recv().is_ok() && send());
        drop(receiver);
        assert!(!send());
        assert_eq!(Arc::strong_count(&message), 1);
    }
}
