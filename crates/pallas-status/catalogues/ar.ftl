# Arabic. Translated from en.ftl by a language model, and not reviewed by a native speaker.
# A sentence starts with an Arabic word, which sets its direction. Durations are in the genitive.

## Headlines

saving = يجري حفظ العمل.
    .action = لا شيء. إذا استخدمت الخادم الاحتياطي، فاطلب خادمًا جديدًا من المقر الرئيسي.
not_saving = لا يجري حفظ العمل.
    .action = افحص جهاز التوجيه وكابل الخادم والأجهزة اللوحية. إذا كان الخادم معطلًا، فشغّل الخادم الاحتياطي.
site_full = أجهزة الموقع ممتلئة.
    .action = أضف مساحة تخزين: سجّل أجهزة أخرى، أو حرّر مساحة على الأجهزة الموجودة.
importing = العمل الجديد ينتظر انتهاء عملية استيراد.
    .action = واصل العمل. أبلغ مسؤول الموقع إذا استمر ذلك ساعات.
rebuilding = تجري إعادة بناء الخادم: اكتمل { $percent }٪.
    .card = تجري إعادة بناء الخادم: اكتمل ….
    .action = انتظر. يستغرق ذلك عادةً بضع دقائق.
devices_needed = يحتاج الخادم إلى { more_devices }.
    .card = يحتاج الخادم إلى ….
    .action = أحضر الأجهزة التي تذكرها صفحة الحالة، وشغّلها، وافتح التطبيق.
server_fault = لا يستطيع هذا الخادم العمل.
    .action = شغّل خادمًا احتياطيًا آخر، واقرأ السبب على المقر الرئيسي.
connections_refused = لا تستطيع الأجهزة الاتصال بهذا الخادم.
    .action = تأكد من أن الخادم تابع لهذا الموقع وأن عليه أحدث إصدار من البرنامج.
standby = هذا الخادم احتياطي.
    .action = لا شيء. اتركه قيد التشغيل.
bootstrapping = هذا الموقع الجديد ينتظر أجهزته الأولى.
    .action = سجّل 7 أجهزة، وافتح التطبيق على كل منها.
device_storage_failed = لا يستطيع هذا الجهاز تخزين العمل.
    .action = استخدم جهازًا آخر مؤقتًا. قرّب هذا الجهاز من شبكة الواي فاي، وحرّر مساحة عليه.
device_blocked = هذا الجهاز محظور، لذلك لا يجري حفظ عمله.
    .action = اطلب دعوة جديدة من مسؤول الموقع.
device_stalled = عمل هذا الجهاز ينتظر الحفظ.
    .action = قرّبه من شبكة الواي فاي، وأبقِ التطبيق مفتوحًا.
waiting_for_space = هناك صورة أو تعديل كبير على هذا الجهاز ينتظر توفر مساحة.
    .action = استخدم جهازًا آخر مؤقتًا، وأبلغ المقر الرئيسي: يحتاج الموقع إلى مساحة تخزين أكبر.
change_too_large = كان هذا التعديل أكبر من أن يتسع له هذا الجهاز.
    .action = صغّره، أو أدخله على جهاز فيه مساحة تخزين أكبر.
seal_failing = لا يستطيع الخادم أرشفة العمل المحفوظ.
    .action = أبقِ الخادم والأجهزة قيد التشغيل، واقرأ السبب على المقر الرئيسي.
unreadable_writes = تعذّر على هذا الجهاز قراءة { $count ->
        [one] تعديل مخزّن واحد
        [two] تعديلين مخزّنين
        [few] { $count } تعديلات مخزّنة
        [many] { $count } تعديلًا مخزّنًا
       *[other] { $count } تعديل مخزّن
    }.
    .card = تعذّر على هذا الجهاز قراءة ….
    .action = راجع آخر ما أُدخل عليه، وأعد إدخال ما ينقص.
ready = لو تعطل الخادم الليلة، لأمكن إعادة بناء الموقع.
    .action = لا شيء.
at_risk = يمكن إعادة بناء الموقع الآن، لكن قد يتعذر ذلك الليلة.
    .action = افعل ما تطلبه صفحة الحالة، وهو عادةً إبقاء مزيد من الأجهزة اللوحية على الشاحن.
rebuild_would_wait = لو تعطل الخادم الآن، لاضطرت إعادة البناء إلى الانتظار.
    .action = { devices_needed.action }
readiness_unknown = لا يُعرف بعد هل يمكن إعادة بناء الموقع.
    .action = انظر مرة أخرى بعد دقيقة.
storage_low = توشك مساحة التخزين على الأجهزة أن تنفد.
    .action = أبلغ المقر الرئيسي: يحتاج الموقع إلى مزيد من الأجهزة، أو إلى مساحة فارغة أكبر عليها.
backup_failing = النسخ الاحتياطي يفشل.
    .action = تأكد من أن قرص النسخ الاحتياطي موصول وأن فيه مساحة.
backup_missing = ليس للموقع نسخة احتياطية.
    .action = اطلب من مسؤول الموقع إعداد النسخ الاحتياطي على قرص USB.
backup_stale = النسخة الاحتياطية قديمة.
    .action = اطلب من مسؤول الموقع عمل نسخة احتياطية.
backup_stopped = توقف النسخ الاحتياطي عندما تولى هذا الخادم العمل.
    .action = انقل قرص النسخ الاحتياطي إلى هذا الخادم، واطلب من مسؤول الموقع تفعيل النسخ الاحتياطي.
offsite_copy_failing = لا يجري تحديث نسخة المقر الرئيسي.
    .action = افحص الاتصال بالإنترنت، وأبلغ المقر الرئيسي.
restoring_attachments = ما زالت استعادة الصور والملفات جارية.
    .action = واصل العمل، وأبقِ كل الهواتف والأجهزة اللوحية قيد التشغيل وقرب شبكة الواي فاي حتى ينتهي ذلك.
restoring_records = ما زالت استعادة السجلات القديمة جارية.
    .action = { restoring_attachments.action }
drill_failed = فشل آخر تمرين على إعادة البناء.
    .action = أبقِ الخادم قيد التشغيل، واقرأ السبب على المقر الرئيسي.
drill_blocked = لم يكن عدد الأجهزة كافيًا في آخر تمرين على إعادة البناء.
    .action = أبقِ مزيدًا من الأجهزة اللوحية على الشاحن ليلًا ونهارًا.
foreign_devices = بعض الأجهزة تابعة لسجل آخر لهذا الموقع.
    .action = لا تُعِد ضبطها. أبلغ المقر الرئيسي.
refused_devices = على بعض الأجهزة تطبيق قديم جدًا. لا يجري حفظ عملها.
    .action = حدّث التطبيق عليها، ولا تُعِد ضبطها.
forked = عملت مجموعتان من الأجهزة منفصلتين بعد استرداد قسري.
    .action = أحضر كل الأجهزة إلى شبكة الواي فاي، ثم راجع التعارضات في التطبيق.
history_missing = أغفل استرداد قسري جزءًا من السجل.
    .action = إذا عُثر على أحد الأجهزة المفقودة، فشغّله وافتح التطبيق.
unsalvaged_copy = على قرص أو في نسخة احتياطية عمل غير موجود لدى الموقع.
    .action = احتفظ بذلك القرص، وأبلغ المقر الرئيسي إذا استمر ذلك.
key_missing = ليس لدى هذا الخادم مفتاح بيانات الموقع.
    .action = شغّل خادمًا احتياطيًا آخر، وأبلغ المقر الرئيسي.
rekey_due = ما زال بإمكان خادم ملغى قراءة النسخ الاحتياطية الجديدة للموقع.
    .action = أبلغ المقر الرئيسي: عليه استبدال مفتاح بيانات الموقع.
spares_lack_key = هناك خادم احتياطي لا يستطيع فتح مفتاح بيانات الموقع.
    .action = اطلب من المقر الرئيسي بيانات اعتماد جديدة لذلك الخادم.
spare_faulty = هناك خادم احتياطي لا يستطيع تولي الخدمة.
    .action = أبلغ المقر الرئيسي: يحتاج الخادم الاحتياطي إلى قرص جديد أو أكبر.
rekeying = يجري نقل السجل إلى مفتاح جديد: اكتمل { $percent }٪.
    .card = يجري نقل السجل إلى مفتاح جديد: اكتمل ….
    .action = لا شيء. اترك الخادم والأجهزة قيد التشغيل.

## Details of findings

cause = السبب: { $cause }.
last_error = آخر خطأ: { $cause }.
switch_on_spare = شغّل خادمًا احتياطيًا، وأبلغ المقر الرئيسي.
keep_working = واصل العمل: يحتفظ كل جهاز بعمله الجديد ويرسله لاحقًا.
time_left = بقي نحو { $seconds }.
names_on_phones = تعرض صفحة الحالة على كل هاتف أسماءها.
too_few_devices = عدد الأجهزة المتصلة بالخادم غير كافٍ.
sent_after_import = واصل العمل: يحتفظ كل جهاز بعمله الجديد ويرسله بعد الاستيراد.
only_small_changes_fit = لم تعد المساحة تتسع إلا للتعديلات الصغيرة. أما غيرها فينتظر على أجهزته.
devices_full = { site_full }
catching_up = يستدرك الخادم ما فاته. عدد التعديلات التي لم تصل بعد من الأجهزة: { $count } على الأقل.
writes_stalled = تلقى الخادم عملًا، لكنه لم يحفظ شيئًا منذ { $seconds }.
devices_found = عدد الأجهزة التي وجدها الخادم حتى الآن: { $count }.
looking_for_devices = يبحث الخادم عن الأجهزة، وقد وجد منها { $count }.
first_devices_found = يحتاج إلى 7 أجهزة، وقد وجد منها { $count }.
more_devices = { $count ->
        [one] جهاز إضافي واحد
        [two] جهازين إضافيين
        [few] { $count } أجهزة إضافية
        [many] { $count } جهازًا إضافيًا
       *[other] { $count } جهاز إضافي
    }
other_server_in_charge = يتولى العمل خادم آخر. يحل هذا الخادم محله إذا توقف.
copying_history = ينسخ السجل الآن، ليتمكن من تولي العمل أسرع.
has_history_copy = لديه نسخة من السجل.
rebuild_awaits_space = تنتظر إعادة البناء توفر مساحة. حرّر بضعة ميغابايت على الأجهزة، أو أحضر أجهزة أخرى فيها مساحة.
rebuild_awaits_devices = تنتظر إعادة البناء مزيدًا من الأجهزة.
rebuild_failed = فشلت إعادة البناء، وسيعيد الخادم المحاولة: { $cause }.
enrol_any_devices = يلزم تسجيل أو توصيل { more_devices }. أي جهاز يفي بالغرض، ولو كان جديدًا.
bring_all_listed = أحضر هذه الأجهزة إلى نطاق شبكة الواي فاي، وشغّلها وافتح التطبيق عليها:
bring_any_listed = أحضر أي { $count } من هذه الأجهزة إلى نطاق شبكة الواي فاي، وشغّلها وافتح التطبيق عليها:
cannot_name_all = لا يستطيع تسميتها كلها. أحضر أجهزة الموقع المطفأة أو الغائبة، بدءًا بأجهزة المناوبة الأخيرة.
may_need_others = لا يعرف بعد هل تكفي هذه الأجهزة، فأحضر أيضًا كل ما تجده غيرها.
bring_others_instead = إذا لم تجد أحد هذه الأجهزة، فأحضر أكبر عدد ممكن من غيرها.
only_newest_app_counts = لا تُحتسب إلا الأجهزة التي عليها أحدث إصدار من التطبيق، فحدّث التطبيق على بقية الأجهزة.
wake_phones = تحتاج إعادة البناء إلى هواتف في وضع السكون. عدد الأشخاص الإضافيين الذين عليهم فتح التطبيق: نحو { $count }.
wake_phones_or_wait = { wake_phones } وإلا فستنتظرهم مدة أقصاها { minute_count }.
minute_count = { $minutes ->
        [one] دقيقة واحدة
        [two] دقيقتان
        [few] { $minutes } دقائق
       *[other] { $minutes } دقيقة
    }
bring_devices = أعد هذه الأجهزة أو شغّلها: { $names }.
connect_devices = يلزم توصيل { more_devices }.
add_stable_devices = أبقِ { $count ->
        [one] جهازًا لوحيًا إضافيًا واحدًا
        [two] جهازين لوحيين إضافيين
        [few] { $count } أجهزة لوحية إضافية
       *[other] { $count } جهازًا لوحيًا إضافيًا
    } على الشاحن ليلًا ونهارًا.
await_repair = اترك الأجهزة اللوحية الموصولة بالشاحن قيد التشغيل وحرّر مساحة عليها: ينقصها جزء من السجل.
upgrade_spares = حدّث هذه الخوادم الاحتياطية، فهي أقدم من أن تعيد بناء الموقع: { $names }.
await_salvage = احتفظ بالقرص القديم والنسخة الاحتياطية، وتحقق مرة أخرى بعد دقيقة.
no_room_for_attachments = لا مساحة على الأجهزة للمرفقات والقيم الكبيرة. { -erasure_hint }
no_room_for_records = الأجهزة ممتلئة، لذلك ينتظر العمل الجديد عليها. { -erasure_hint }
-erasure_hint = يحرّر الأمر `pallas erase` مساحة ما لم يعد لازمًا.
full_within = ستمتلئ الأجهزة خلال { $days ->
        [two] يومين
        [few] { $days } أيام
        [many] { $days } يومًا
       *[other] { $days } يوم
    }.
add_storage = يلزم توفير { more_devices } بحد تخزين لا يقل عن { $cap_mb } ميغابايت لكل جهاز، أو منح كل جهاز { $added_mb } ميغابايت إضافية: ارفع حده، وحرّر هذه المساحة على قرصه.
rebuild_time = تستغرق إعادة البناء نحو { $seconds }.
keep_devices_on = أبقِ كل الهواتف والأجهزة اللوحية قيد التشغيل وقرب شبكة الواي فاي.
left_to_copy = المتبقي نسخه من الأجهزة: { $mb } ميغابايت. ينتظر النسخ الاحتياطي انتهاء ذلك.
left_to_copy_with_time = المتبقي نسخه من الأجهزة: { $mb } ميغابايت، والمدة { minute_count } تقريبًا. ينتظر النسخ الاحتياطي انتهاء ذلك.
parts_left_to_copy = عدد الأجزاء المتبقي نسخها من الأجهزة: { $count }. ينتظر النسخ الاحتياطي انتهاء ذلك.
request_forced_recovery = إذا كانت الأجهزة التالية قد فُقدت نهائيًا، فاطلب استردادًا قسريًا.
recovered = التعديلات المستردة: { $change_count }. التعارضات التي تلزم مراجعتها: { $conflict_count }.
adopt_branch = يعرض الأمر `pallas restore adopt` ما لا يحتاج منها إلى مراجعة.
holders_of_rest = الباقي موجود على هذه الأجهزة:
update_listed = تحتفظ الأجهزة بذلك العمل. حدّث التطبيق على هذه الأجهزة:
report_listed = لا تُعِد ضبط هذه الأجهزة. أبلغ المقر الرئيسي بها:
seals_failed = تفشل كل عمليات الختم منذ { $seconds }: { $cause }.
key_not_given = لا يمنحه أي أمر يعرفه لتغيير المفتاح المفتاحَ { $key }، لذلك لا يستطيع تقديم الخدمة.
replace_spare_or_key = استخدم خادمًا احتياطيًا آخر، أو امنح هذا الخادم بيانات اعتماد جديدة، أو أمرًا جديدًا بواسطة `pallas site rekey --apply`.
rekey_awaits_upgrade = لدى الموقع أمر بتغيير المفتاح، ويسري بعد تنفيذ `pallas site upgrade`.
revoked_key_holders = ما زالت بيانات الاعتماد الملغاة هذه تفتح النسخ الاحتياطية الجديدة: { $names }. يستبدل الأمر `pallas revoke` مع مفتاح الأسطول مفتاح البيانات.
not_in_rekey_order = لا يذكر آخر أمر بتغيير المفتاح: { $names }. امنح كلًا منها بيانات اعتماد جديدة، أو ألغِه.
spare_fault = يبلغ { $name } بما يلي: { $cause }.
earlier_key_remains = ما زال بمفتاح سابق: { $bytes }.
check_backup_space = { backup_failing.action }
move_backup_disk = انقل قرص النسخ الاحتياطي إلى هذا الخادم، واضبط `backup_dir` أو `backup_url` في إعداداته.
check_backup_disk = افحص قرص النسخ الاحتياطي: قد يكون بطيئًا أو توقف عن الاستجابة.
run_backup = نفّذ `pallas backup`، أو اضبط `backup_dir`.
backup_in_future = تاريخ آخر نسخة احتياطية في المستقبل، لذلك لا يُعرف عمرها.
no_backup_for = لم تُعمل أي نسخة منذ { $seconds }.
offsite_copy_age = آخر تحديث لها قبل { $seconds }؛ قد يكون الاتصال بطيئًا جدًا.
state_of_other_branch = على قرص هذا الخادم أو في `seed_dir` حالة من فرع آخر. يقرؤها الأمر `pallas export --offline`.
server_silent = الخادم لا يستجيب.
server_silent_spare_on = الخادم لا يستجيب. هناك خادم احتياطي قيد التشغيل، وسيحل محله إذا كان قد توقف.
no_server_found = لا يجد هذا الجهاز أي خادم. افحص اتصاله بشبكة الواي فاي. إذا أظهرت أجهزة أخرى الرسالة نفسها، فشغّل الخادم الاحتياطي.
free_device_space = حرّر مساحة عليه، أو استخدم جهازًا آخر.
no_room_for_last_change = لم تكن فيه مساحة للتعديل الأخير.
use_other_device = استخدم جهازًا آخر مؤقتًا. ستتوفر مساحة على هذا الجهاز بعد حفظ عمله.
device_revoked = لقد أُلغي، أو لم تعد دعوته صالحة.
ask_for_invitation = اطلب دعوة جديدة. يحتفظ الجهاز بعمله غير المرسل.
attachment_exceeds_space = المرفق «{ $name }» في { $record } أكبر من المساحة المتبقية على أجهزة الموقع.
change_exceeds_space = التعديل على { $record } أكبر من المساحة المتبقية على أجهزة الموقع.
later_work_follows = يحتفظ به هذا الجهاز، ويحفظ عمله اللاحق بعده.
still_uploading = المرفقات التي ما زال رفعها جاريًا: { $count }.
waiting_on_device = التعديلات المنتظرة على هذا الجهاز: { $count }.
only_on_device = التعديلات التي لا نسخة لها على جهاز آخر: { $count }.
all_copied = لكل تعديل منتظر نسخة على جهاز آخر.
carried_for_others = التعديلات المحفوظة هنا لأجهزة أخرى: { $count }.
stores_smaller_changes = لم يخزّن الجهاز التعديل الأخير. ما زال يخزّن التعديلات الأصغر.
check_latest_entries = راجع آخر ما أُدخل عليه.

## The language, and its units

language_name = العربية
translation_note = ترجمها عن الإنجليزية نموذج ذكاء اصطناعي، دون مراجعة بشرية.
list_separator = ،{ " " }
decimal_separator = .
seconds = { $count ->
        [one] ثانية واحدة
        [two] ثانيتين
        [few] { $count } ثوانٍ
       *[other] { $count } ثانية
    }
minutes = { $count ->
        [two] دقيقتين
        [few] { $count } دقائق
       *[other] { $count } دقيقة
    }
hours = { $count ->
        [two] ساعتين
        [few] { $count } ساعات
       *[other] { $count } ساعة
    }
days = { $count ->
        [two] يومين
        [few] { $count } أيام
        [many] { $count } يومًا
       *[other] { $count } يوم
    }
# The right-to-left mark gives a direction to a text that has only isolated parts.
size = { "\u200F" }{ $number } { $unit ->
        [B] بايت
        [kB] كيلوبايت
        [MB] ميغابايت
        [GB] غيغابايت
        [TB] تيرابايت
       *[other] { $unit }
    }

## Status pages

server_title = الموقع { $site }، الخادم { $name }
device_title = الموقع { $site }، الجهاز { $name }
page_outdated = هذه الصفحة قديمة. أعد تحميلها.
page_age = عمر هذه الصفحة:
page_age_unit = ث
level_ok = سليم
level_warning = تحذير
level_critical = حرج
for_engineer = للمهندس
this_device = هذا الجهاز
server_heading = الخادم { $name }
show_all_devices = عرض كل الأجهزة
download_report = تنزيل تقرير للمقر الرئيسي
staff_card = بطاقة الموظفين: ما العمل
state = الحالة
state_name = { $state ->
        [bootstrapping] التشغيل الأول
        [electing] انتخاب
        [restoring] استعادة
        [serving] في الخدمة
        [standby] احتياط
        [offline] غير متصل
        [online] متصل
       *[other] { $state }
    }
epoch = الحقبة
saved_position = الموضع المحفوظ
sealed_position = الموضع المختوم
stored_history = السجل المخزّن
devices_connected = الأجهزة المتصلة
voters_online = المصوّتون المتصلون
ensemble_online = المتصلون من المجموعة
last_backup = آخر نسخة احتياطية
rebuild_margin = هامش إعادة البناء
standbys = الخوادم الاحتياطية
revoked_keys = المفاتيح الملغاة
data_key = مفتاح البيانات
offsite_copy = النسخة الاحتياطية خارج الموقع
server_release = إصدار الخادم
device_releases = إصدارات الأجهزة
format_level = مستوى التنسيق
pending_writes = الكتابات المعلّقة
outbox_writes = الكتابات في صندوق الصادر
is_voter = مصوّت
storage_used = المساحة المستخدمة
fragments = الأجزاء
yes = نعم
no = لا
none = لا يوجد
unknown = غير معروف
count_of_total = { $count } من { $total }
size_of_total = { $bytes } من { $total_bytes }
ago = قبل { $seconds }
ago_in_memory = { ago }، في ذاكرة الخادم التي تمحوها إعادة التشغيل
ago_on_server_disk = { ago }، على قرص الخادم نفسه
as_of = حُدّثت { ago }
not_yet_complete = لم تكتمل بعد
to_upload = المتبقي رفعه { $bytes }
first_key = الأول
key_rewritten = المفتاح { $key }؛ أعيدت كتابة السجل كله
count_on_release = { $count } على الإصدار { $release }
upgradable_level = { $level }؛ انظر `pallas site upgrade`
coverage = التغطية
no_sealed_history = لا يعرف هذا الخادم أي سجل مختوم.
coverage_legend = عدد الأجهزة المتصلة التي يمكن أن تتعطل، بدءًا بأقدم السجل. عدد الشرائح في كل خانة: { $count }. تحت الصفر تنتظر إعادة البناء.
background_jobs = مهام الخلفية
no_jobs = لا توجد.
job = المهمة
job_name = { $kind ->
        [Manifest] الفهرس
        [Seal] ختم
        [Import] استيراد
        [Repair] إصلاح
        [Merge] دمج
        [Drill] تمرين
       *[other] { $kind }
    }
stripes_left = الشرائح المتبقية
building = قيد الإعداد
epochs = الحقب
restore_point = نقطة الاستعادة
started_by = طريقة البدء
forced_recovery = استرداد قسري
election = انتخاب
devices_heading = الأجهزة ({ $count } من { $total })
devices_on_phones = تعرضها صفحة الحالة على كل هاتف.
name = الاسم
now = الآن
duties = الأدوار
week = الأسبوع
holds = يخزّن
voter = مصوّت
ensemble = المجموعة
revoked = ملغى
online = متصل
online_with_release = متصل، الإصدار { $release }
away = غائب منذ { $seconds }
away_at_least = غائب منذ { $seconds } على الأقل
away_at_most = غائب منذ { $seconds } على الأكثر

## Staff card

card_title = تعطل الخادم
card_print = اطبع هذه الصفحة، واحفظها مع الخادم الاحتياطي.
card_keep_working = واصل العمل. يحتفظ كل هاتف بعمله الجديد ويرسله لاحقًا. كما تحتفظ الهواتف مجتمعةً بكل ما حُفظ.
card_step_check = تحقّق. افتح صفحة الحالة على هاتفين. إذا أظهر أحدهما فقط «لا يجري حفظ العمل»، فافحص اتصاله بشبكة الواي فاي. وإذا أظهرها كلاهما، فتأكد من وصول الكهرباء إلى جهاز التوجيه والخادم.
card_step_plug_in = وصّل الخادم الاحتياطي: كابل الشبكة بجهاز التوجيه، ثم الكهرباء. شغّله. لا يحتاج إلى شاشة أو لوحة مفاتيح أو كلمة مرور.
card_step_keep_on = أبقِ الهواتف والأجهزة اللوحية قيد التشغيل وفي نطاق شبكة الواي فاي، ولا سيما الأجهزة اللوحية الموصولة بالشاحن. قد يستمر نسخ الصور منها ساعات بعد عودة حفظ العمل.
card_step_watch = تابع صفحة الحالة على أي هاتف:
card_page_says = ما تقوله الصفحة
card_what_to_do = ما العمل
card_lost_devices = إذا كانت الأجهزة التي تذكرها الصفحة قد فُقدت نهائيًا، فاتصل بالمقر الرئيسي.
card_never_reset = لا تُعِد ضبط أي هاتف أبدًا، ولا تمسح بيانات التطبيق، ولا تُعِد تثبيته: فذلك يُتلف عمله غير المرسل.
card_safe_to_restart = يمكن إعادة تشغيل الخادم الاحتياطي في أي وقت دون خطر. ولا خطر كذلك إذا عاد الخادم القديم إلى العمل.
card_spare_location = مكان الخادم الاحتياطي
card_status_address = لفتح صفحة الحالة
card_headquarters = المقر الرئيسي
