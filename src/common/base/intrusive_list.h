#pragma once

#include <boost/intrusive/list.hpp>

namespace fieldlock {

/// Membership in at most one IntrusiveList. It unlinks itself when destroyed.
using ListHook =
    boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

/// A list that does not own its elements.
template <class Element, ListHook Element::* Hook>
using IntrusiveList = boost::intrusive::list<Element, boost::intrusive::member_hook<Element, ListHook, Hook>,
                                             boost::intrusive::constant_time_size<false>>;

}  // namespace fieldlock
